-- carrier_delay
SELECT carrier, COUNT(*) AS n, AVG(arr_delay) AS d FROM {table} GROUP BY 1;
-- monthly
SELECT month, COUNT(*) AS n, AVG(dep_delay) AS d FROM {table} GROUP BY 1;
-- on_time
SELECT carrier, AVG(CASE WHEN arr_delay <= 15 THEN 100.0 ELSE 0 END) AS p FROM {table} WHERE origin = 'JFK' GROUP BY 1;
-- hourly_long_haul
SELECT hour, AVG(dep_delay) AS d FROM {table} WHERE distance > 1000 GROUP BY 1;
-- worst_destinations
SELECT dest, AVG(arr_delay) AS d FROM {table} WHERE month = 7 GROUP BY 1 HAVING COUNT(*) > 100
ORDER BY 2 DESC LIMIT 10;
-- cancellation_days
SELECT month, day, COUNT(*) AS n FROM {table} WHERE dep_time IS NULL GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 5;
-- daily_cancellations
SELECT date_trunc('day', time_hour) AS d, COUNT(*) AS n FROM {table} WHERE dep_time IS NULL GROUP BY 1;
-- blizzard
SELECT COUNT(*) AS n FROM {table} WHERE month = 2 AND day = 8 AND dep_time IS NULL;
-- p95
SELECT origin, percentile_cont(0.95) WITHIN GROUP (ORDER BY dep_delay) AS p FROM {table} GROUP BY 1;
