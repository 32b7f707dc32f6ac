-- daily_traffic
SELECT date_trunc('day', start_time) AS d, COUNT(*) AS n, SUM(download_bytes) AS b, SUM(charge) AS c
FROM {table} GROUP BY 1;
-- revenue_by_plan_and_usage
SELECT plan, usage_type, COUNT(*) AS n, SUM(charge) AS c FROM {table}
WHERE start_time >= '2027-01-04' AND start_time < '2027-01-11' GROUP BY 1, 2;
-- busiest_sites
SELECT cell_site, SUM(download_bytes) AS b FROM {table}
WHERE start_time >= '2027-01-11' GROUP BY 1 ORDER BY 2 DESC LIMIT 20;
-- regional_throughput
SELECT region, radio, AVG(throughput_mbps) AS t, AVG(latency_ms) AS l FROM {table}
WHERE usage_type = 'data' GROUP BY 1, 2;
-- busy_hour_profile
SELECT EXTRACT(hour FROM start_time) AS h, COUNT(*) AS n, AVG(throughput_mbps) AS t FROM {table}
WHERE area_type = 'residential' AND radio = '4g' GROUP BY 1;
-- dropped_call_rate_by_region
SELECT region, AVG(CASE WHEN end_cause IN ('radio_loss', 'handover_failure') THEN 1.0 ELSE 0.0 END) AS r
FROM {table} WHERE usage_type = 'voice' GROUP BY 1;
-- dropped_calls_after_update
SELECT date_trunc('day', start_time) AS d, COUNT(*) AS n FROM {table}
WHERE usage_type = 'voice' AND vendor = 'vendor01' AND end_cause = 'radio_loss' GROUP BY 1;
-- weak_signal_sites
SELECT cell_site, COUNT(*) AS n, AVG(signal_dbm) AS s FROM {table}
WHERE signal_dbm < -110 AND NOT is_indoor GROUP BY 1;
-- device_voice_quality
SELECT device_model, COUNT(*) AS n, AVG(voice_quality) AS q, AVG(duration_s) AS d FROM {table}
WHERE usage_type = 'voice' AND duration_s >= 10 GROUP BY 1;
-- application_mix
SELECT application, SUM(download_bytes) AS b, SUM(upload_bytes) AS u, COUNT(*) AS n FROM {table}
WHERE usage_type = 'data' AND start_time >= '2027-01-10' GROUP BY 1;
-- evening_video
SELECT region, SUM(download_bytes) AS b, AVG(throughput_mbps) AS t FROM {table}
WHERE application = 'video' AND EXTRACT(hour FROM start_time) >= 18 GROUP BY 1;
-- outage_timeline
SELECT date_trunc('hour', start_time) AS h, radio, COUNT(*) AS n, AVG(latency_ms) AS l FROM {table}
WHERE region = 'region02' AND start_time >= '2027-01-06 06:00' AND start_time < '2027-01-06 16:00' GROUP BY 1, 2;
-- stadium_event
SELECT date_trunc('hour', start_time) AS h, COUNT(*) AS n, AVG(throughput_mbps) AS t FROM {table}
WHERE cell_site = 'site0900' AND start_time >= '2027-01-09 16:00' AND start_time < '2027-01-10' GROUP BY 1;
-- visitor_revenue
SELECT date_trunc('day', start_time) AS d, SUM(charge) AS c, COUNT(*) AS n FROM {table}
WHERE plan = 'visitor' GROUP BY 1;
-- share_of_5g_by_vendor
SELECT vendor, AVG(CASE WHEN radio = '5g' THEN 1.0 ELSE 0.0 END) AS r, COUNT(*) AS n FROM {table}
WHERE usage_type = 'data' GROUP BY 1;
-- highway_handovers
SELECT region, AVG(handover_count) AS h, SUM(duration_s) AS d FROM {table}
WHERE area_type = 'highway' AND usage_type = 'voice' GROUP BY 1;
-- end_causes
SELECT end_cause, COUNT(*) AS n, AVG(signal_dbm) AS s FROM {table}
WHERE start_time >= '2027-01-12 08:00' AND start_time < '2027-01-13 08:00' GROUP BY 1;
-- remaining_3g_usage
SELECT area_type, COUNT(*) AS n, SUM(duration_s) AS d, SUM(charge) AS c FROM {table}
WHERE radio = '3g' AND plan IN ('prepaid', 'capped') GROUP BY 1;
-- slow_sessions
SELECT area_type, is_indoor, COUNT(*) AS n FROM {table}
WHERE throughput_mbps < 5 AND download_bytes > 1000000 GROUP BY 1, 2;
-- total_traffic_of_large_sessions
SELECT COUNT(*) AS n, SUM(download_bytes + upload_bytes) AS b FROM {table}
WHERE download_bytes > 100000000 AND plan = 'unlimited';
