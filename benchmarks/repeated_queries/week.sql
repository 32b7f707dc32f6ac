-- name: volume_by_day
SELECT event_time::date AS day, COUNT(*) AS n FROM events WHERE event_type = 'booked' GROUP BY 1 ORDER BY 1;
-- name: volume_by_hour
SELECT date_trunc('hour', event_time) AS hour, COUNT(*) AS n FROM events WHERE event_time >= '2027-01-04' GROUP BY 1 ORDER BY 1;
-- name: spend_by_carrier
SELECT carrier, SUM(cost_usd) AS spend FROM events WHERE event_time >= '2026-12-28' AND event_time < '2027-01-04' GROUP BY 1;
-- name: top_lanes
SELECT lane, SUM(cost_usd) AS spend FROM events WHERE event_time >= '2026-12-28' GROUP BY 1 ORDER BY 2 DESC NULLS LAST LIMIT 20;
-- name: on_time_by_carrier
SELECT carrier, AVG(CASE WHEN delay_minutes <= 0 THEN 1.0 ELSE 0 END) AS rate FROM events
WHERE event_type = 'delivered' AND event_time >= '2026-12-28' AND event_time < '2027-01-04' GROUP BY 1;
-- name: on_time_by_timestamps
SELECT carrier, 100.0 * COUNT(*) FILTER (WHERE event_time <= promised_time) / COUNT(*) AS rate FROM events
WHERE event_type = 'delivered' AND event_time >= '2026-12-28' AND event_time < '2027-01-04' GROUP BY 1;
-- name: on_time_by_day
SELECT event_time::date AS day, AVG(CASE WHEN delay_minutes <= 0 THEN 1.0 ELSE 0 END) AS rate FROM events
WHERE event_type = 'delivered' GROUP BY 1 ORDER BY 1;
-- name: on_time_incident
SELECT event_time::date AS day, AVG(CASE WHEN delay_minutes <= 0 THEN 1.0 ELSE 0 END) AS rate FROM events
WHERE event_type = 'delivered' AND carrier = 'C07' GROUP BY 1 ORDER BY 1;
-- name: worst_lanes
SELECT lane, AVG(CASE WHEN delay_minutes > 0 THEN 1.0 ELSE 0 END) AS late_rate FROM events
WHERE event_type = 'delivered' AND event_time >= '2026-12-28' GROUP BY 1 HAVING COUNT(*) > 500 ORDER BY 2 DESC NULLS LAST LIMIT 10;
-- name: worst_carriers_recently
SELECT carrier, AVG(delay_minutes) AS delay FROM events WHERE event_time >= '2027-01-04' AND event_time < '2027-01-06'
GROUP BY 1 ORDER BY 2 DESC NULLS LAST LIMIT 5;
-- name: week_over_week_filter
SELECT carrier, SUM(cost_usd) FILTER (WHERE event_time >= '2026-12-28') / SUM(cost_usd) FILTER (WHERE event_time < '2026-12-28') - 1 AS growth
FROM events WHERE event_time >= '2026-12-21' AND event_time < '2027-01-04' GROUP BY 1;
-- name: week_over_week_lag
SELECT week, n, n - lag(n) OVER (ORDER BY week) AS change FROM
(SELECT date_trunc('week', event_time) AS week, COUNT(*) AS n FROM events WHERE event_type = 'delivered' GROUP BY 1) weeks;
-- name: week_over_week_join
WITH this_week AS (SELECT carrier, SUM(cost_usd) AS spend FROM events WHERE event_time >= '2026-12-28' AND event_time < '2027-01-04' GROUP BY 1),
last_week AS (SELECT carrier, SUM(cost_usd) AS spend FROM events WHERE event_time >= '2026-12-21' AND event_time < '2026-12-28' GROUP BY 1)
SELECT t.carrier, t.spend, l.spend AS previous FROM this_week t JOIN last_week l USING (carrier);
-- name: cost_per_kg_by_carrier
SELECT carrier, SUM(cost_usd) / SUM(weight_kg) AS cost_per_kg FROM events WHERE event_type = 'delivered' AND event_time >= '2026-12-28' GROUP BY 1;
-- name: cost_per_kg_by_region
SELECT l.origin_region, e.service, SUM(cost_usd) / SUM(weight_kg) AS cost_per_kg FROM events e JOIN lanes l USING (lane)
WHERE event_type = 'delivered' GROUP BY 1, 2;
-- name: cost_per_tonne_km
SELECT carrier, SUM(cost_usd) / SUM(weight_kg * l.distance_km / 1000) AS cost FROM events e JOIN lanes l USING (lane) WHERE event_type = 'delivered' GROUP BY 1;
-- name: spend_by_tier
SELECT c.tier, date_trunc('week', event_time) AS week, SUM(cost_usd) AS spend FROM events e JOIN carriers c USING (carrier) GROUP BY 1, 2;
-- name: spend_by_industry
SELECT c.industry, SUM(cost_usd) AS spend FROM events e JOIN customers c USING (customer_id) WHERE event_time >= '2026-12-28' GROUP BY 1;
-- name: top_customers
SELECT c.customer_name, SUM(cost_usd) AS spend FROM events e JOIN customers c USING (customer_id) GROUP BY 1 ORDER BY 2 DESC NULLS LAST LIMIT 20;
-- name: top_customer_ids
SELECT customer_id, SUM(cost_usd) AS spend FROM events WHERE event_time >= '2026-12-28' GROUP BY 1 ORDER BY 2 DESC NULLS LAST LIMIT 20;
-- name: one_customer_by_week
SELECT date_trunc('week', event_time) AS week, SUM(cost_usd) AS spend FROM events WHERE customer_id = 250 GROUP BY 1;
-- name: percentile_cont
SELECT carrier, percentile_cont(0.95) WITHIN GROUP (ORDER BY delay_minutes) AS p95 FROM events WHERE event_time >= '2026-12-28' GROUP BY 1;
-- name: median_cost
SELECT service, percentile_disc(0.5) WITHIN GROUP (ORDER BY cost_usd) AS median FROM events GROUP BY 1;
-- name: weight_histogram
SELECT width_bucket(weight_kg, 0, 2000, 10) AS bucket, COUNT(*) AS n FROM events WHERE event_type = 'booked' GROUP BY 1;
-- name: drill_down_lane
SELECT carrier, COUNT(*) AS n, AVG(cost_usd) AS cost FROM events WHERE lane = 'L0040' AND event_type = 'delivered' AND event_time >= '2026-12-28' GROUP BY 1;
-- name: drill_down_carrier
SELECT lane, COUNT(*) AS n, AVG(delay_minutes) AS delay FROM events WHERE carrier = 'C07' AND event_type = 'delivered' AND event_time >= '2027-01-04' GROUP BY 1 ORDER BY 2 DESC NULLS LAST LIMIT 20;
-- name: share_by_service
SELECT service, SUM(cost_usd) / SUM(SUM(cost_usd)) OVER () AS share FROM events GROUP BY 1;
