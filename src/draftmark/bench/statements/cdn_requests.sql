-- daily_traffic
SELECT date_trunc('day', request_time) AS d, COUNT(*) AS n, SUM(response_bytes) AS b, SUM(charge_usd) AS c
FROM {table} GROUP BY 1;
-- account_invoices
SELECT account_id, COUNT(*) AS n, SUM(response_bytes) AS b, SUM(charge_usd) AS c FROM {table}
WHERE plan <> 'free' AND request_time >= '2027-01-04' AND request_time < '2027-01-11' GROUP BY 1;
-- top_hosts_by_egress
SELECT hostname, SUM(response_bytes) AS b FROM {table}
WHERE request_time >= '2027-01-11' GROUP BY 1 ORDER BY 2 DESC LIMIT 25;
-- free_plan_heavy_hosts
SELECT hostname, SUM(response_bytes) AS b, COUNT(*) AS n FROM {table}
WHERE plan = 'free' AND content_type IN ('video', 'download') GROUP BY 1 ORDER BY 2 DESC LIMIT 20;
-- revenue_by_plan_and_content
SELECT plan, content_type, SUM(charge_usd) AS c, COUNT(*) AS n FROM {table} GROUP BY 1, 2;
-- site_load_last_day
SELECT edge_site, COUNT(*) AS n, SUM(response_bytes) AS b, AVG(round_trip_ms) AS r FROM {table}
WHERE request_time >= '2027-01-17' GROUP BY 1;
-- video_peak_hours
SELECT EXTRACT(hour FROM request_time) AS h, SUM(response_bytes) AS b FROM {table}
WHERE content_type = 'video' AND country IN ('DE', 'GB', 'FR', 'NL', 'PL') GROUP BY 1;
-- site_hit_rates
SELECT edge_site, AVG(CASE WHEN cache_status = 'hit' THEN 1.0 ELSE 0.0 END) AS r FROM {table}
WHERE cache_status IN ('hit', 'miss', 'expired') GROUP BY 1;
-- cache_outcomes
SELECT cache_status, COUNT(*) AS n, SUM(response_bytes) AS b, AVG(first_byte_ms) AS f FROM {table}
WHERE method = 'GET' GROUP BY 1;
-- origin_load_by_host
SELECT hostname, COUNT(*) AS n, AVG(origin_ms) AS o FROM {table}
WHERE cache_status IN ('miss', 'expired') AND status_code = 200 GROUP BY 1;
-- host_status_codes
SELECT status_code, COUNT(*) AS n FROM {table}
WHERE hostname = 'host0001' AND request_time >= '2027-01-11' GROUP BY 1;
-- daily_availability
SELECT date_trunc('day', request_time) AS d, 100.0 * COUNT(*) FILTER (WHERE status_code < 500) / COUNT(*) AS a
FROM {table} WHERE plan = 'enterprise' GROUP BY 1;
-- slow_api_requests
SELECT country, COUNT(*) AS n, AVG(origin_ms) AS o FROM {table}
WHERE content_type = 'json' AND first_byte_ms > 500 GROUP BY 1;
-- mobile_protocol_latency
SELECT protocol, AVG(handshake_ms) AS h, AVG(duration_ms) AS d, COUNT(*) AS n FROM {table}
WHERE network_type = 'mobile' AND cache_status = 'hit' AND response_bytes BETWEEN 10000 AND 200000 GROUP BY 1;
-- protocol_rollout
SELECT date_trunc('day', request_time) AS d, protocol, COUNT(*) AS n FROM {table}
WHERE client_family IN ('chrome', 'safari', 'firefox') GROUP BY 1, 2;
-- peering_candidates
SELECT client_asn, SUM(response_bytes) AS b, AVG(round_trip_ms) AS r FROM {table}
WHERE country = 'US' GROUP BY 1 ORDER BY 2 DESC LIMIT 10;
-- video_delivery_quality
SELECT network_type, AVG(duration_ms) AS d, AVG(retransmit_count) AS r, SUM(response_bytes) / SUM(duration_ms) AS t
FROM {table} WHERE content_type = 'video' AND status_code IN (200, 206) AND NOT is_aborted GROUP BY 1;
-- ipv6_by_country
SELECT country, COUNT(*) AS n, AVG(round_trip_ms) AS r FROM {table}
WHERE is_ipv6 AND network_type <> 'datacenter' GROUP BY 1;
-- unblocked_bots
SELECT client_family, COUNT(*) AS n, SUM(response_bytes) AS b FROM {table}
WHERE bot_score >= 70 AND firewall_rule IS NULL GROUP BY 1;
-- firewall_rules
SELECT firewall_rule, COUNT(*) AS n FROM {table} WHERE firewall_rule IS NOT NULL GROUP BY 1;
-- function_usage
SELECT plan, COUNT(function_cpu_ms) AS n, SUM(function_cpu_ms) AS c FROM {table}
WHERE request_time >= '2027-01-11' GROUP BY 1;
-- upload_volume
SELECT hostname, COUNT(*) AS n, SUM(request_bytes) AS b FROM {table}
WHERE method = 'POST' GROUP BY 1 ORDER BY 2 DESC LIMIT 20;
-- old_objects_in_cache
SELECT content_type, COUNT(*) AS n, AVG(cache_age_s) AS a FROM {table}
WHERE modified_date < '2026-10-01' AND cache_status = 'hit' GROUP BY 1;
-- flood_sources
SELECT country, COUNT(*) AS n FROM {table} WHERE hostname = 'host0037' AND status_code = 429
AND request_time >= '2027-01-07 03:00' AND request_time < '2027-01-07 04:00' GROUP BY 1;
-- drain_latency
SELECT edge_site, COUNT(*) AS n, AVG(round_trip_ms) AS r FROM {table}
WHERE country = 'US' AND request_time >= '2027-01-09 06:00' AND request_time < '2027-01-09 16:00' GROUP BY 1;
-- release_egress
SELECT date_trunc('hour', request_time) AS h, COUNT(*) AS n, SUM(response_bytes) AS b FROM {table}
WHERE hostname = 'host0011' AND request_time >= '2027-01-12 12:00' AND request_time < '2027-01-13 12:00' GROUP BY 1;
-- outage_errors
SELECT hostname, COUNT(*) AS n, AVG(origin_ms) AS o FROM {table} WHERE status_code >= 500
AND request_time >= '2027-01-14 14:20' AND request_time < '2027-01-14 15:50' GROUP BY 1 ORDER BY 2 DESC LIMIT 20;
-- purge_recovery
SELECT date_trunc('hour', request_time) AS h, cache_status, COUNT(*) AS n, AVG(first_byte_ms) AS f FROM {table}
WHERE request_time >= '2027-01-16 08:00' AND request_time < '2027-01-16 13:00' GROUP BY 1, 2;
