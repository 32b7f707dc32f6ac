-- totals
SELECT COUNT(*) AS n, SUM(spend_usd) AS s, AVG(bid_cpm) AS b FROM {table};
-- week_totals
SELECT COUNT(*) AS n, SUM(spend_usd) AS s, AVG(paid_cpm) AS p FROM {table}
WHERE is_won AND bid_time >= '2027-01-25' AND bid_time < '2027-02-01';
-- daily_spend
SELECT date_trunc('day', bid_time) AS d, COUNT(*) AS n, SUM(spend_usd) AS s FROM {table} GROUP BY 1;
-- billing_days
SELECT billing_date, SUM(spend_usd) AS s FROM {table} GROUP BY 1;
-- advertiser_invoices
SELECT advertiser, COUNT(*) AS n, SUM(spend_usd) AS s FROM {table}
WHERE is_won AND billing_date BETWEEN '2027-01-11' AND '2027-01-17' GROUP BY 1;
-- campaign_spend
SELECT campaign_id, COUNT(*) AS n, SUM(spend_usd) AS s FROM {table} GROUP BY 1;
-- top_campaigns_week
SELECT campaign_id, SUM(spend_usd) AS s FROM {table}
WHERE bid_time >= '2027-01-25' AND bid_time < '2027-02-01' GROUP BY 1 ORDER BY 2 DESC LIMIT 20;
-- publisher_impressions
SELECT publisher, COUNT(*) AS n, AVG(paid_cpm) AS p FROM {table} WHERE is_won GROUP BY 1;
-- top_video_publishers
SELECT publisher, SUM(spend_usd) AS s FROM {table}
WHERE ad_format = 'video' AND country = 'US' GROUP BY 1 ORDER BY 2 DESC LIMIT 10;
-- format_prices
SELECT ad_format, AVG(floor_cpm) AS f, AVG(bid_cpm) AS b, AVG(paid_cpm) AS p FROM {table}
WHERE bid_time >= '2027-01-25' AND bid_time < '2027-02-01' GROUP BY 1;
-- format_by_device
SELECT ad_format, device_type, COUNT(*) AS n, SUM(spend_usd) AS s FROM {table} GROUP BY 1, 2;
-- country_spend_week
SELECT country, COUNT(*) AS n, SUM(spend_usd) AS s FROM {table}
WHERE bid_time >= '2027-01-25' AND bid_time < '2027-02-01' GROUP BY 1;
-- german_cities
SELECT city, COUNT(*) AS n FROM {table} WHERE country = 'DE' AND has_consent GROUP BY 1;
-- japan_hour_of_day
SELECT extract(hour FROM bid_time) AS h, COUNT(*) AS n FROM {table} WHERE country = 'JP' GROUP BY 1;
-- hourly_pacing
SELECT date_trunc('hour', bid_time) AS h, COUNT(*) AS n, SUM(spend_usd) AS s FROM {table}
WHERE bid_time >= '2027-01-30' AND bid_time < '2027-02-01' GROUP BY 1;
-- advertiser_daily
SELECT date_trunc('day', bid_time) AS d, COUNT(*) AS n, SUM(spend_usd) AS s FROM {table}
WHERE advertiser = 'adv000' GROUP BY 1;
-- industry_mobile
SELECT industry, COUNT(*) AS n, AVG(bid_cpm) AS b FROM {table}
WHERE device_type IN ('phone', 'tablet') AND bid_time >= '2027-01-25' AND bid_time < '2027-02-01' GROUP BY 1;
-- exchange_win_rate
SELECT exchange, AVG(CASE WHEN is_won THEN 100.0 ELSE 0 END) AS w FROM {table} GROUP BY 1;
-- win_rate_by_bid
SELECT floor(bid_cpm) AS b, COUNT(*) AS n, AVG(CASE WHEN is_won THEN 1.0 ELSE 0 END) AS w FROM {table}
WHERE bid_cpm < 10 AND ad_format = 'banner' GROUP BY 1;
-- loss_reasons
SELECT exchange, loss_reason, COUNT(*) AS n FROM {table} WHERE NOT is_won GROUP BY 1, 2;
-- daily_timeouts
SELECT date_trunc('day', bid_time) AS d, COUNT(*) AS n FROM {table} WHERE latency_ms > 120 GROUP BY 1;
-- exchange_latency
SELECT exchange, AVG(latency_ms) AS l FROM {table}
WHERE bid_time >= '2027-01-25' AND bid_time < '2027-02-01' GROUP BY 1;
-- latency_percentile
SELECT exchange, percentile_cont(0.95) WITHIN GROUP (ORDER BY latency_ms) AS l FROM {table} GROUP BY 1;
-- first_price_change
SELECT date_trunc('day', bid_time) AS d, AVG(paid_cpm) AS p FROM {table}
WHERE exchange = 'exchange0' AND is_won GROUP BY 1;
-- bid_surplus
SELECT exchange, SUM(bid_cpm - paid_cpm) AS s FROM {table} WHERE is_won GROUP BY 1;
-- bids_below_floor
SELECT ad_format, COUNT(*) AS n FROM {table} WHERE bid_cpm < floor_cpm GROUP BY 1;
-- paid_full_bid
SELECT exchange, COUNT(*) AS n FROM {table} WHERE paid_cpm = bid_cpm GROUP BY 1;
-- fee_income
SELECT industry, SUM(paid_cpm * fee_rate) AS f FROM {table} WHERE is_won GROUP BY 1;
-- clicks_by_format
SELECT ad_format, COUNT(*) AS n FROM {table} WHERE is_clicked GROUP BY 1;
-- click_calibration
SELECT ad_format, AVG(predicted_click_rate) AS p, AVG(CASE WHEN is_clicked THEN 1.0 ELSE 0 END) AS c FROM {table}
WHERE is_won AND fraud_score < 0.5 GROUP BY 1;
-- cost_per_click
SELECT industry, SUM(spend_usd) / NULLIF(COUNT(*) FILTER (WHERE is_clicked), 0) AS c FROM {table} GROUP BY 1;
-- conversions
SELECT industry, COUNT(order_value) AS n, SUM(order_value) AS v FROM {table} GROUP BY 1;
-- return_on_spend
SELECT device_type, SUM(order_value) / SUM(spend_usd) AS r FROM {table} WHERE is_won GROUP BY 1;
-- large_orders
SELECT COUNT(*) AS n, SUM(order_value) AS v FROM {table} WHERE order_value > 500;
-- viewability_by_position
SELECT page_position, COUNT(*) AS n, AVG(view_seconds) AS v FROM {table} WHERE is_viewable GROUP BY 1;
-- unmeasured_impressions
SELECT date_trunc('hour', bid_time) AS h, COUNT(*) AS n FROM {table}
WHERE is_won AND is_viewable IS NULL AND bid_time >= '2027-01-21' AND bid_time < '2027-01-22' GROUP BY 1;
-- video_completions
SELECT video_length_s, COUNT(*) AS n FROM {table} WHERE view_seconds >= video_length_s GROUP BY 1;
-- video_view_time
SELECT video_length_s, AVG(view_seconds) AS v, SUM(spend_usd) AS s FROM {table}
WHERE ad_format = 'video' AND is_won GROUP BY 1;
-- least_viewed_publishers
SELECT publisher, AVG(view_seconds) AS v FROM {table}
WHERE is_won GROUP BY 1 HAVING COUNT(*) > 5000 ORDER BY 2 LIMIT 10;
-- suspicious_publishers
SELECT publisher, COUNT(*) AS n FROM {table}
WHERE fraud_score > 0.75 AND bid_time >= '2027-01-13' AND bid_time < '2027-01-14' GROUP BY 1 ORDER BY 2 DESC LIMIT 5;
-- fraud_by_hour
SELECT date_trunc('hour', bid_time) AS h, AVG(fraud_score) AS f FROM {table}
WHERE publisher = 'pub003' AND bid_time >= '2027-01-13' AND bid_time < '2027-01-14' GROUP BY 1;
-- fraud_refund
SELECT COUNT(*) AS n, SUM(spend_usd) AS s FROM {table} WHERE is_won AND fraud_score > 0.75;
-- overbid_campaigns
SELECT campaign_id, SUM(spend_usd) AS s FROM {table}
WHERE bid_time >= '2027-01-26 15:15' AND bid_time < '2027-01-26 16:00' GROUP BY 1 ORDER BY 2 DESC LIMIT 5;
-- highest_price
SELECT ad_format, MAX(paid_cpm) AS p FROM {table} WHERE bid_time >= '2027-01-25' AND bid_time < '2027-02-01' GROUP BY 1;
-- median_bid
SELECT device_type, median(bid_cpm::double precision) AS b FROM {table} WHERE country = 'US' GROUP BY 1;
-- consent_prices
SELECT operating_system, has_consent, COUNT(*) AS n, AVG(bid_cpm) AS b FROM {table} GROUP BY 1, 2;
-- anonymous_europe
SELECT country, COUNT(*) AS n FROM {table} WHERE user_id IS NULL AND country IN ('DE', 'FR', 'ES', 'SE') GROUP BY 1;
-- version_adoption
SELECT date_trunc('day', bid_time) AS d, app_version, COUNT(*) AS n FROM {table}
WHERE app_version IS NOT NULL GROUP BY 1, 2;
-- deal_spend
SELECT deal_code, COUNT(*) AS n, SUM(spend_usd) AS s FROM {table} WHERE deal_code IS NOT NULL GROUP BY 1;
-- open_auction_prices
SELECT ad_format, AVG(paid_cpm) AS p FROM {table} WHERE deal_code IS NULL AND floor_cpm > 0 GROUP BY 1;
-- premium_audience
SELECT COUNT(*) AS n, SUM(spend_usd) AS s, AVG(bid_cpm) AS b FROM {table}
WHERE country IN ('US', 'GB', 'CA') AND operating_system = 'ios' AND has_consent AND page_position <= 2
AND fraud_score < 0.25;
-- expensive_low_quality
SELECT exchange, COUNT(*) AS n, SUM(spend_usd) AS s FROM {table}
WHERE paid_cpm > 3 AND predicted_click_rate < 0.015625 GROUP BY 1;
-- top_creatives
SELECT creative_id, COUNT(*) AS n FROM {table} WHERE is_won GROUP BY 1 ORDER BY 2 DESC LIMIT 20;
-- one_creative
SELECT COUNT(*) AS n, SUM(spend_usd) AS s FROM {table} WHERE creative_id = 2000001;
-- active_campaigns
SELECT ad_format, COUNT(DISTINCT campaign_id) AS c FROM {table}
WHERE bid_time >= '2027-01-25' AND bid_time < '2027-02-01' GROUP BY 1;
-- cumulative_spend
SELECT date_trunc('day', bid_time) AS d, SUM(SUM(spend_usd)) OVER (ORDER BY date_trunc('day', bid_time)) AS s FROM {table}
GROUP BY 1;
-- device_share
SELECT device_type, SUM(spend_usd) / SUM(SUM(spend_usd)) OVER () AS s FROM {table}
WHERE bid_time >= '2027-01-25' AND bid_time < '2027-02-01' GROUP BY 1;
-- logged_after_close
SELECT COUNT(*) AS n, SUM(spend_usd) AS s FROM {table}
WHERE billing_date <= '2027-01-17' AND logged_at >= '2027-01-18 05:00';
