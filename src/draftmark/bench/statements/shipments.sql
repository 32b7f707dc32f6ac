-- core_totals
SELECT COUNT(*) AS n, SUM(revenue) AS r, AVG(delay_minutes) AS d FROM {table};
-- core_totals_week
SELECT COUNT(*) AS n, SUM(revenue) AS r, AVG(delay_minutes) AS d FROM {table}
WHERE event_time >= '2026-12-21' AND event_time < '2026-12-28';
-- core_carrier
SELECT carrier, COUNT(*) AS n, SUM(revenue) AS r FROM {table} GROUP BY 1;
-- core_lane
SELECT lane, COUNT(*) AS n, SUM(revenue) AS r FROM {table} GROUP BY 1;
-- core_carrier_week
SELECT carrier, COUNT(*) AS n, SUM(revenue) AS r, AVG(delay_minutes) AS d FROM {table}
WHERE event_time >= '2026-12-21' AND event_time < '2026-12-28' GROUP BY 1;
-- core_lane_month
SELECT lane, SUM(revenue) AS r FROM {table} WHERE event_time >= '2026-11-01' AND event_time < '2026-12-01' GROUP BY 1;
-- core_top_lanes_week
SELECT lane, SUM(revenue) AS r FROM {table} WHERE event_time >= '2026-12-21' AND event_time < '2026-12-28' GROUP BY 1
ORDER BY 2 DESC LIMIT 20;
-- core_hourly_count
SELECT date_trunc('hour', event_time) AS h, COUNT(*) AS n FROM {table}
WHERE event_time >= '2026-12-21' AND event_time < '2026-12-28' GROUP BY 1;
-- core_hourly_revenue
SELECT date_trunc('hour', event_time) AS h, SUM(revenue) AS r FROM {table}
WHERE event_time >= '2026-12-21' AND event_time < '2026-12-28' GROUP BY 1;
-- core_hourly_deliveries
SELECT date_trunc('hour', event_time) AS h, COUNT(*) AS n FROM {table}
WHERE event_time >= '2026-12-21' AND event_time < '2026-12-28' AND event_type = 'delivered' GROUP BY 1;
-- core_hourly_bookings
SELECT date_trunc('hour', event_time) AS h, COUNT(*) AS n FROM {table}
WHERE event_time >= '2026-12-21' AND event_time < '2026-12-28' AND event_type = 'booked' GROUP BY 1;
-- core_hourly_delayed
SELECT date_trunc('hour', event_time) AS h, COUNT(*) AS n FROM {table}
WHERE event_time >= '2026-12-10' AND event_time < '2026-12-11' AND delay_minutes > 60 GROUP BY 1;
-- core_carrier_weight_range
SELECT carrier, COUNT(*) AS n, SUM(revenue) AS r FROM {table} WHERE weight_kg BETWEEN 100 AND 1000 GROUP BY 1;
-- core_carrier_weight_month
SELECT carrier, COUNT(*) AS n, AVG(quoted_price) AS p FROM {table}
WHERE weight_kg > 1000 AND event_time >= '2026-11-01' AND event_time < '2026-12-01' GROUP BY 1;
-- core_carrier_two_ranges
SELECT carrier, SUM(revenue) AS r FROM {table} WHERE weight_kg BETWEEN 100 AND 1000 AND distance_km > 800 GROUP BY 1;
-- core_total_three_ranges
SELECT COUNT(*) AS n, SUM(revenue) AS r, AVG(delay_minutes) AS d FROM {table}
WHERE weight_kg > 100 AND distance_km > 800 AND event_time >= '2026-11-01' AND event_time < '2026-12-01';
-- core_lane_delay
SELECT lane, AVG(delay_minutes) AS d FROM {table}
WHERE event_type = 'delivered' AND event_time >= '2026-11-01' AND event_time < '2026-12-01' GROUP BY 1;
-- core_carrier_positive_delay
SELECT carrier, AVG(delay_minutes) AS d FROM {table} WHERE delay_minutes > 0 GROUP BY 1;
-- core_carrier_ltl_revenue
SELECT carrier, SUM(revenue) AS r FROM {table}
WHERE event_type = 'delivered' AND service = 'ltl' AND event_time >= '2026-11-01' AND event_time < '2026-12-01'
GROUP BY 1;
-- core_worst_lanes
SELECT lane, AVG(delay_minutes) AS d FROM {table}
WHERE event_type = 'delivered' AND event_time >= '2026-12-21' AND event_time < '2026-12-28'
GROUP BY 1 HAVING COUNT(*) > 500 ORDER BY 2 DESC LIMIT 10;
-- weekly_revenue
SELECT date_trunc('week', event_time) AS w, SUM(revenue) AS r FROM {table} GROUP BY 1 ORDER BY 1;
-- weekly_revenue_service
SELECT date_trunc('week', event_time) AS w, service, SUM(revenue) AS r FROM {table} GROUP BY 1, 2;
-- weekly_refunds
SELECT date_trunc('week', event_time) AS w, COUNT(*) AS n, SUM(revenue) AS r FROM {table} WHERE revenue < 0 GROUP BY 1;
-- daily_revenue
SELECT date_trunc('day', event_time) AS d, SUM(revenue) AS r FROM {table} GROUP BY 1;
-- daily_bookings
SELECT date_trunc('day', event_time) AS d, COUNT(*) AS n, SUM(quoted_price) AS p FROM {table}
WHERE event_type = 'booked' GROUP BY 1;
-- country_revenue_month
SELECT origin_country, SUM(revenue) AS r FROM {table} WHERE event_time >= '2026-11-01' AND event_time < '2026-12-01'
GROUP BY 1;
-- country_matrix
SELECT origin_country, destination_country, SUM(weight_kg) AS w FROM {table} WHERE event_type = 'delivered'
GROUP BY 1, 2;
-- tier_revenue
SELECT customer_tier, SUM(revenue) AS r, AVG(revenue) AS a FROM {table}
WHERE event_type = 'delivered' AND event_time >= '2026-12-21' AND event_time < '2026-12-28' GROUP BY 1;
-- margin_carrier
SELECT carrier, SUM(revenue - carrier_cost) / SUM(revenue) AS m FROM {table}
WHERE event_time >= '2026-11-01' AND event_time < '2026-12-01' GROUP BY 1;
-- margin_service
SELECT service, SUM(revenue - carrier_cost) AS m FROM {table}
WHERE event_type = 'delivered' AND event_time >= '2026-11-01' AND event_time < '2026-12-01' GROUP BY 1;
-- loss_making
SELECT carrier, COUNT(*) AS n FROM {table} WHERE event_type = 'delivered' AND carrier_cost > revenue GROUP BY 1;
-- on_time_boolean
SELECT carrier, AVG(CASE WHEN is_on_time THEN 100.0 ELSE 0 END) AS p FROM {table}
WHERE event_type = 'delivered' AND event_time >= '2026-12-21' AND event_time < '2026-12-28' GROUP BY 1;
-- on_time_text
SELECT carrier, AVG(CASE WHEN is_on_time = 'true' THEN 100.0 ELSE 0 END) AS p FROM {table}
WHERE event_type = 'delivered' AND event_time >= '2026-12-21' AND event_time < '2026-12-28' GROUP BY 1;
-- on_time_filter
SELECT carrier, 100.0 * COUNT(*) FILTER (WHERE delay_minutes <= 15) / COUNT(*) AS p FROM {table}
WHERE event_type = 'delivered' GROUP BY 1;
-- on_time_promised
SELECT carrier, AVG(CASE WHEN event_time::date <= promised_date THEN 100.0 ELSE 0 END) AS p FROM {table}
WHERE event_type = 'delivered' GROUP BY 1;
-- promised_per_day
SELECT promised_date, COUNT(*) AS n FROM {table}
WHERE event_type = 'booked' AND promised_date BETWEEN '2026-12-21' AND '2026-12-27' GROUP BY 1;
-- promised_per_day_cast
SELECT promised_date::date AS d, COUNT(*) AS n FROM {table}
WHERE event_type = 'booked' AND promised_date BETWEEN '2026-12-21' AND '2026-12-27' GROUP BY 1;
-- week_over_week_lag
SELECT w, r / lag(r) OVER (ORDER BY w) - 1 AS change FROM (SELECT date_trunc('week', event_time) AS w, SUM(revenue) AS r
FROM {table} GROUP BY 1) t;
-- week_over_week_filter
SELECT carrier, SUM(revenue) FILTER (WHERE event_time >= '2026-12-21' AND event_time < '2026-12-28') / SUM(revenue) FILTER (WHERE event_time >= '2026-12-14' AND event_time < '2026-12-21') AS ratio
FROM {table} GROUP BY 1;
-- carrier_share
SELECT carrier, SUM(revenue) / (SELECT SUM(revenue) FROM {table}) AS s FROM {table} GROUP BY 1;
-- rollup
SELECT service, SUM(revenue) AS r FROM {table} GROUP BY ROLLUP (service);
-- cost_per_kg_km
SELECT carrier, SUM(carrier_cost) / SUM(weight_kg * distance_km) AS c FROM {table} WHERE event_type = 'delivered'
GROUP BY 1;
-- cost_per_kg
SELECT carrier, SUM(carrier_cost) / SUM(weight_kg) AS c FROM {table} WHERE event_type = 'delivered' GROUP BY 1;
-- average_rate_per_km
SELECT service, AVG(revenue / distance_km) AS c FROM {table} WHERE event_type = 'delivered' GROUP BY 1;
-- top_customers
SELECT customer_id, SUM(revenue) AS r FROM {table} GROUP BY 1 ORDER BY 2 DESC LIMIT 20;
-- top_customers_week
SELECT customer_id, COUNT(*) AS n FROM {table} WHERE event_time >= '2026-12-21' AND event_time < '2026-12-28'
GROUP BY 1 ORDER BY 2 DESC LIMIT 10;
-- one_customer
SELECT COUNT(*) AS n, SUM(revenue) AS r FROM {table} WHERE customer_id = 123456;
-- distinct_customers
SELECT COUNT(DISTINCT customer_id) AS n FROM {table} WHERE event_time >= '2026-12-21' AND event_time < '2026-12-28';
-- distinct_customers_subquery
SELECT COUNT(*) AS n FROM (SELECT DISTINCT customer_id FROM {table}
WHERE event_time >= '2026-12-21' AND event_time < '2026-12-28') t;
-- distinct_shipments
SELECT carrier, COUNT(DISTINCT shipment_id) AS n FROM {table}
WHERE event_time >= '2026-11-01' AND event_time < '2026-12-01' GROUP BY 1;
-- p95_delay_carrier
SELECT carrier, percentile_cont(0.95) WITHIN GROUP (ORDER BY delay_minutes) AS p FROM {table}
WHERE event_type = 'delivered' GROUP BY 1;
-- median_weight
SELECT service, median(weight_kg) AS m FROM {table} GROUP BY 1;
-- max_delay
SELECT carrier, MAX(delay_minutes) AS m FROM {table} WHERE event_time >= '2026-12-21' AND event_time < '2026-12-28'
GROUP BY 1;
-- region_join
SELECT r.region, SUM(e.revenue) AS s FROM {table} e JOIN {table}_regions r ON e.lane = r.lane GROUP BY 1;
-- region_subquery
SELECT SUM(revenue) AS s FROM {table} WHERE lane IN (SELECT lane FROM {table}_regions WHERE region = 'West');
-- top_origin_cities
SELECT origin_city, COUNT(*) AS n FROM {table} WHERE event_time >= '2026-12-21' AND event_time < '2026-12-28'
GROUP BY 1 ORDER BY 2 DESC LIMIT 10;
-- cross_border
SELECT SUM(revenue) AS r FROM {table} WHERE origin_country <> destination_country;
-- hazmat
SELECT service, SUM(revenue) AS r FROM {table} WHERE is_hazmat = TRUE GROUP BY 1;
-- late_arrivals
SELECT COUNT(*) AS n FROM {table} WHERE received_at > event_time + INTERVAL '1 hour';
-- late_after_month_close
SELECT COUNT(*) AS n, SUM(revenue) AS r FROM {table}
WHERE event_time >= '2026-11-01' AND event_time < '2026-12-01' AND received_at >= '2026-12-01';
-- received_per_day
SELECT date_trunc('day', received_at) AS d, COUNT(*) AS n FROM {table} GROUP BY 1;
-- price_change
SELECT date_trunc('day', event_time) AS d, AVG(quoted_price) AS p FROM {table}
WHERE event_type = 'booked' AND service = 'parcel' AND event_time >= '2026-11-08' AND event_time < '2026-11-22'
GROUP BY 1;
-- outage_carrier
SELECT carrier, COUNT(*) AS n FROM {table} WHERE event_time >= '2026-11-03' AND event_time < '2026-11-04' GROUP BY 1;
-- outage_lane
SELECT lane, COUNT(*) AS n FROM {table} WHERE event_time >= '2026-11-03' AND event_time < '2026-11-04' GROUP BY 1;
-- incident_carriers
SELECT carrier, AVG(delay_minutes) AS d FROM {table}
WHERE event_time >= '2026-12-10 14:00:00' AND event_time < '2026-12-10 17:00:00' GROUP BY 1 ORDER BY 2 DESC LIMIT 5;
-- incident_hourly
SELECT date_trunc('hour', event_time) AS h, AVG(delay_minutes) AS d FROM {table}
WHERE carrier = 'C03' AND event_time >= '2026-12-10' AND event_time < '2026-12-11' GROUP BY 1;
-- incident_severe_hourly
SELECT date_trunc('hour', event_time) AS h, COUNT(*) AS n FROM {table}
WHERE carrier = 'C03' AND delay_minutes > 240 AND event_time >= '2026-12-10' AND event_time < '2026-12-11' GROUP BY 1;
-- incident_country
SELECT origin_country, AVG(delay_minutes) AS d FROM {table}
WHERE carrier = 'C03' AND event_time >= '2026-12-10 14:00:00' AND event_time < '2026-12-10 17:00:00' GROUP BY 1;
-- incident_reason
SELECT delay_reason, COUNT(*) AS n FROM {table}
WHERE carrier = 'C03' AND event_time >= '2026-12-10 14:00:00' AND event_time < '2026-12-10 17:00:00' GROUP BY 1;
-- incident_strike_daily
SELECT date_trunc('day', event_time) AS d, COUNT(*) AS n FROM {table} WHERE delay_reason = 'strike' GROUP BY 1;
-- incident_lanes
SELECT lane, COUNT(*) AS n FROM {table}
WHERE delay_minutes > 240 AND event_time >= '2026-12-10 14:00:00' AND event_time < '2026-12-10 17:00:00' GROUP BY 1
ORDER BY 2 DESC, 1 LIMIT 5;
-- incident_city
SELECT COUNT(*) AS n, AVG(delay_minutes) AS d FROM {table}
WHERE origin_city = 'Hamburg' AND carrier = 'C03' AND event_time >= '2026-12-10 14:00:00' AND event_time < '2026-12-10 17:00:00';
-- incident_shipments
SELECT shipment_id, event_time, delay_minutes FROM {table}
WHERE carrier = 'C03' AND event_time >= '2026-12-10 14:00:00' AND event_time < '2026-12-10 17:00:00'
ORDER BY delay_minutes DESC, 1, 2 LIMIT 20;
-- one_shipment
SELECT event_type, COUNT(*) AS n FROM {table} WHERE shipment_id = 7003000000 GROUP BY 1;
-- one_lane_daily
SELECT date_trunc('day', event_time) AS d, SUM(revenue) AS r FROM {table}
WHERE lane = 'Hamburg-Rotterdam' AND event_time >= '2026-11-01' AND event_time < '2026-12-01' GROUP BY 1;
-- status_week
SELECT status, COUNT(*) AS n FROM {table} WHERE event_time >= '2026-12-21' AND event_time < '2026-12-28' GROUP BY 1;
-- lost_value
SELECT carrier, SUM(quoted_price) AS v FROM {table} WHERE status = 'lost' GROUP BY 1 ORDER BY 2 DESC LIMIT 10;
-- reefer_excursions
SELECT carrier, COUNT(*) AS n FROM {table}
WHERE service = 'reefer' AND temperature_c > 8 AND event_time >= '2026-11-01' AND event_time < '2026-12-01' GROUP BY 1;
-- bookings_day_of_week
SELECT extract(isodow FROM event_time) AS d, COUNT(*) AS n FROM {table} WHERE event_type = 'booked' GROUP BY 1;
-- bookings_hour_of_day
SELECT extract(hour FROM event_time) AS h, COUNT(*) AS n FROM {table} WHERE event_type = 'booked' GROUP BY 1;
-- weight_bands
SELECT CASE WHEN weight_kg < 30 THEN 'small' WHEN weight_kg < 1000 THEN 'medium' ELSE 'large' END AS b, COUNT(*) AS n, SUM(revenue) AS r
FROM {table} WHERE event_type = 'delivered' GROUP BY 1;
-- dwell_country
SELECT destination_country, AVG(dwell_minutes) AS d FROM {table}
WHERE event_time >= '2026-12-21' AND event_time < '2026-12-28' GROUP BY 1;
