"""Queries that aim at each table's planted structure, and seeded random ones."""

from dataclasses import dataclass, replace

import numpy as np

from benchmarks.cluster_answers.tables import DURATION_S, START_TIME, TABLES

RANDOM_QUERY_COUNT = 50
HOUR, DAY = "date_trunc('hour', ts)", "date_trunc('day', ts)"
JOIN = "JOIN campaigns ON campaign = campaign_id"

# Each line is: class | keys | aggregates | WHERE | HAVING, ORDER BY and LIMIT | JOIN. Semicolons separate list items.
TARGETED_QUERIES = {
    "payments": f"""
basic | merchant | COUNT(*); SUM(amount); SUM(ledger); AVG(fee)
basic | merchant; channel | COUNT(*); SUM(amount); COUNT(fee)
basic | | SUM(amount); AVG(amount); SUM(ledger) | risk < 0.37
basic | merchant | SUM(amount); AVG(amount) | risk > 0.21
basic | merchant | SUM(ledger) | rate > 0.9
basic | merchant | COUNT(*); AVG(latency) | risk > 0.7 AND latency > 140
basic | merchant | COUNT(*) | risk > 0.1 AND latency > 45
basic | country | COUNT(*); AVG(latency) | merchant = 'm2' AND risk < 0.3
basic | channel | AVG(latency); SUM(latency) | ts >= '2026-03-07 12:04' AND ts < '2026-03-07 18:00'
basic | merchant | AVG(latency) | ts >= '2026-03-07 12:05' AND ts < '2026-03-09'
basic | {HOUR} | AVG(latency) | channel = 'ch1' AND risk < 0.8
basic | channel | AVG(fee); SUM(fee) | risk < 0.6135
basic | merchant | AVG(fee); SUM(fee); COUNT(fee) | risk > 0.615
basic | {DAY}; channel | AVG(fee); COUNT(fee) | country = 'co2'
basic | merchant | AVG(fee); SUM(fee) | ts >= '2026-03-05 00:00:01' AND ts < '2026-03-05 09:37'
basic | merchant | COUNT(*); SUM(amount) | fee IS NULL AND risk > 0.5
basic | country | COUNT(*); SUM(amount) | amount > 8000 AND merchant <> 'm4'
basic | floor(risk * 50) | AVG(fee); AVG(latency) | merchant IN ('m2', 'm17')
expression | channel | SUM(amount / rate); AVG(latency / rate)
expression | merchant | SUM(amount * rate); AVG(fee * latency) | risk < 0.9
expression | channel | AVG(extract(epoch from settled_ts - ts)) | risk > 0.2
expression | channel | COUNT(*) | settled_ts - ts > INTERVAL '2 days'
expression | country | SUM(abs(ledger)); SUM(ledger * risk); SUM(coalesce(fee, 10))
expression | channel | SUM(fee) / SUM(latency); SUM(amount - 3 * latency) | rate < 1.7
expression | merchant | COUNT(*) | latency > 190 * risk + 21 OR fee > 50
percentile | merchant | median(latency); percentile_cont(0.99) WITHIN GROUP (ORDER BY amount) | risk > 0.3
percentile | channel | percentile_disc(0.999) WITHIN GROUP (ORDER BY fee); median(fee)
extreme | merchant | MAX(amount); MIN(ledger); MAX(fee)
extreme | channel | MAX(latency); MIN(rate); MAX(settled_ts) | risk < 0.4
deviation | channel | STDDEV(amount); STDDEV(ledger); STDDEV(latency); VARIANCE(fee) | risk < 0.9
deviation | merchant | STDDEV(latency); STDDEV(fee)
distinct | channel | COUNT(DISTINCT customer)
distinct | {DAY} | COUNT(DISTINCT customer)
distinct | country | COUNT(DISTINCT merchant) | risk > 0.95
top | merchant | SUM(amount) | risk < 0.5 | ORDER BY v0 DESC LIMIT 10
top | merchant | AVG(latency) | risk > 0.6 | ORDER BY v0 DESC LIMIT 10
top | customer | COUNT(*) | | ORDER BY v0 DESC LIMIT 10
top | customer | SUM(amount) | | ORDER BY v0 DESC LIMIT 10
having | merchant | AVG(latency) | rate > 1.2 | HAVING AVG(latency) > 108
having | merchant | SUM(ledger) | risk > 0.5 | HAVING SUM(ledger) < -50000
""",
    "telemetry": f"""
basic | site | COUNT(*); SUM(payload); AVG(voltage); AVG(signal); SUM(errors)
basic | site; firmware | COUNT(*); AVG(temperature)
basic | {HOUR} | COUNT(*); AVG(temperature); SUM(errors)
basic | {HOUR} | COUNT(*); AVG(temperature) | site = 's200'
basic | {HOUR} | COUNT(*); SUM(payload) | site = 's0' AND battery > 20
basic | extract(hour from ts) | COUNT(*); AVG(temperature) | site IN ('s200', 's201', 's202')
basic | date_trunc('minute', ts) | COUNT(*); AVG(temperature) | ts >= '2026-03-03 23:00' AND ts < '2026-03-04 03:00'
basic | site | COUNT(*); AVG(temperature) | ts >= '2026-03-04 00:40' AND ts < '2026-03-04 02:07'
basic | site | COUNT(*); AVG(temperature) | ts >= '2026-03-15 15:11'
basic | site | COUNT(*); AVG(battery) | battery > 1
basic | site | AVG(voltage); SUM(voltage) | battery < 50
basic | firmware | AVG(voltage); COUNT(*) | site = 's3' AND battery > 50.5
basic | site | COUNT(*) | voltage < 12
basic | {DAY} | COUNT(*); SUM(errors) | temperature < 15
basic | {DAY}; firmware | COUNT(*); AVG(signal) | temperature > 55
basic | site | SUM(payload); AVG(payload) | battery > 33
basic | firmware | SUM(payload); SUM(errors); AVG(signal) | battery > 10 AND temperature < 40
basic | site | AVG(signal); COUNT(signal) | ts < '2026-03-08 08:00'
basic | {DAY}; site | COUNT(*) | firmware = 'f8'
expression | site | SUM(voltage * battery); AVG(voltage * voltage)
expression | firmware | SUM(payload * errors); AVG(ln(payload)); AVG(errors / payload)
expression | {DAY} | AVG(CASE WHEN errors > 0 THEN 1.0 ELSE 0.0 END); COUNT(*) FILTER (WHERE temperature > battery)
expression | firmware | AVG(temperature / (battery + 0.001))
percentile | site | median(temperature); percentile_cont(0.95) WITHIN GROUP (ORDER BY payload)
percentile | {DAY} | percentile_cont(0.01) WITHIN GROUP (ORDER BY temperature); median(voltage); median(signal)
percentile | firmware | percentile_disc(0.0003) WITHIN GROUP (ORDER BY voltage)
extreme | site | MIN(voltage); MAX(voltage); MAX(ts); MIN(ts); MAX(errors)
extreme | {DAY} | MAX(temperature); MIN(signal); MAX(payload) | battery > 50
deviation | site | STDDEV(voltage); STDDEV(temperature)
deviation | firmware | STDDEV(payload); STDDEV(signal); VAR_POP(errors) | battery > 15
distinct | | COUNT(DISTINCT device); COUNT(DISTINCT site)
distinct | {DAY} | COUNT(DISTINCT device)
distinct | {DAY} | COUNT(DISTINCT site); COUNT(DISTINCT errors)
distinct | firmware | COUNT(DISTINCT device) | ts >= '2026-03-04 00:30'
top | site | SUM(payload) | battery > 50 | ORDER BY v0 DESC LIMIT 20
top | {HOUR} | SUM(errors) | battery > 30 | ORDER BY v0 DESC LIMIT 10
top | site | AVG(temperature) | battery > 30 | ORDER BY v0 DESC LIMIT 5
having | site | AVG(voltage) | battery > 5 | HAVING AVG(voltage) < 11.99
having | site | COUNT(*) | battery > 2 | HAVING COUNT(*) < 2500
""",
    "auctions": f"""
basic | campaign | COUNT(*); SUM(price); SUM(margin); AVG(clicks)
basic | campaign | COUNT(*); AVG(price) | score > 0.5 AND quality > 0.5
basic | campaign | COUNT(*) | score > 0.5 AND quality < 0.52
basic | region | COUNT(*); AVG(price); SUM(margin) | score < 0.5 AND quality > 0.49
basic | region; device | AVG(price); SUM(clicks) | campaign IN (0, 50, 100, 150)
basic | campaign | AVG(price); SUM(price) | region = 'r3' AND device = 'd2'
basic | campaign | AVG(margin); SUM(clicks) | score < 0.985
basic | slot | AVG(price); AVG(margin); COUNT(*) | campaign < 150
basic | floor(score * 10); floor(quality * 10) | COUNT(*); AVG(price) | region = 'r9'
basic | {DAY}; device | SUM(margin); AVG(clicks) | slot <= 10
expression | campaign | COUNT(*) | price < floor_price
expression | region | SUM(price - floor_price); SUM(greatest(floor_price - price, 0)) | score > 0.2
expression | region | SUM(margin * score); AVG(price * quality); AVG(floor_price / price)
expression | device | SUM(clicks * price) / SUM(price); COUNT(*) FILTER (WHERE score > 0.99 OR quality > 0.99)
join | agency | COUNT(*); SUM(price); AVG(margin) | score > 0.4 | | {JOIN}
join | agency | COUNT(*); SUM(price) | | | LEFT {JOIN}
join | region | SUM(price * multiplier); AVG(multiplier) | | | {JOIN}
join | {DAY} | COUNT(*); AVG(price) | multiplier > 100 | | {JOIN}
join | agency; device | SUM(price * multiplier); COUNT(*) | quality > 0.5 AND score > 0.5 | | {JOIN}
percentile | region | median(price); percentile_cont(0.999) WITHIN GROUP (ORDER BY price) | score > 0.5
percentile | campaign | percentile_disc(0.9) WITHIN GROUP (ORDER BY slot); median(quality)
extreme | campaign | MIN(margin); MAX(price); MAX(clicks)
extreme | region | MAX(quality); MIN(slot); MAX(price - floor_price) | score < 0.5
deviation | campaign | STDDEV(margin); STDDEV(price)
deviation | region | STDDEV(margin); VAR_SAMP(quality) | score > 0.5
distinct | device | COUNT(DISTINCT visitor)
distinct | region | COUNT(DISTINCT campaign); COUNT(DISTINCT slot) | score > 0.9
top | campaign | COUNT(*) | score > 0.31 AND slot < 15 | ORDER BY v0 DESC LIMIT 10
top | campaign | SUM(price) | score > 0.5 AND quality < 0.7 | ORDER BY v0 DESC LIMIT 5
top | campaign | SUM(price * score) | | ORDER BY v0 DESC LIMIT 1
top | campaign | SUM(price * quality) | campaign < 300 | ORDER BY v0 LIMIT 10
top | campaign | COUNT(*) | quality > 0.123 | ORDER BY v0 DESC LIMIT 100
top | campaign | SUM(margin) | slot > 5 | ORDER BY v0 LIMIT 10
top | {HOUR} | AVG(price) | quality > 0.3 AND slot > 4 | ORDER BY v0 DESC LIMIT 3
having | campaign | COUNT(*) | score > 0.5 AND slot <= 10 | HAVING COUNT(*) > 2400
having | campaign | SUM(price * score) | | HAVING SUM(price * score) > 45000
""",
    "meters": f"""
basic | feeder; is_active | COUNT(*); SUM(charge); AVG(usage); AVG(opening)
basic | phase | COUNT(*); AVG(usage); SUM(charge) | level > 0.1
basic | feeder | COUNT(*); AVG(usage) | level = 0.3
basic | feeder | COUNT(*); AVG(level) | level > 0.3 AND level < 0.31
basic | feeder | COUNT(*); SUM(charge) | level <= 0.3 AND phase = 1
basic | is_active | COUNT(*); SUM(usage) | serial = 1152921504606847477
basic | feeder | COUNT(*); AVG(serial - 1152921504606846976) | serial > 1152921504606847400
basic | feeder | COUNT(*) | ts > '2026-03-05 10:00' AND ts <= '2026-03-05 22:15'
basic | is_active | COUNT(*); SUM(charge) | ts = '2026-03-05 10:00:00.000001'
basic | extract(year from ts) | COUNT(*); SUM(charge) | level < 0.9
basic | {DAY} | COUNT(*); AVG(usage) | feeder IS NULL
basic | extract(minute from ts); is_active | COUNT(*); AVG(charge)
basic | tariff | COUNT(*); SUM(charge)
basic | tariff | COUNT(*); AVG(usage) | is_active AND level > 0.2
basic | feeder | COUNT(*); SUM(charge) | account LIKE '%12%'
basic | is_active | COUNT(*); SUM(charge) | account = 'account-0'
basic | is_active | COUNT(*); SUM(charge) | account = 'account-250001'
basic | feeder | COUNT(*); SUM(charge) | tariff NOT IN ('t0', 't3') AND charge >= 7.39
basic | feeder | COUNT(*) | opening > 1000500000 AND closing < 1000510000
expression | feeder | SUM(closing - opening); AVG(closing - opening) | level > 0.2
expression | is_active | COUNT(*); SUM(charge) | closing - opening > 0.05
expression | feeder | SUM(charge * usage); SUM(serial % 7); AVG(charge * phase)
expression | left(tariff, 2) | COUNT(*); SUM(charge) | phase % 2 = 1
expression | serial % 4 | COUNT(*); AVG(usage)
percentile | feeder | median(level); median(opening); percentile_disc(0.5) WITHIN GROUP (ORDER BY charge)
percentile | is_active | percentile_disc(0.6) WITHIN GROUP (ORDER BY level); median(phase) | usage > 0.01
extreme | feeder | MIN(ts); MAX(ts); MAX(charge); MIN(opening); MAX(phase)
extreme | is_active | MAX(level); MAX(phase); MIN(usage); MAX(ts) | level <= 0.3
deviation | feeder | STDDEV(opening); STDDEV(usage); STDDEV(charge)
deviation | is_active | STDDEV(level); VAR_POP(phase) | level >= 0.3 AND level < 0.30001
distinct | is_active | COUNT(DISTINCT account)
distinct | | COUNT(DISTINCT account)
distinct | feeder | COUNT(DISTINCT tariff); COUNT(DISTINCT phase); COUNT(DISTINCT serial)
top | account | COUNT(*) | | ORDER BY v0 DESC LIMIT 10
top | account | SUM(charge) | level > 0.2 | ORDER BY v0 DESC LIMIT 10
top | tariff | SUM(charge) | level > 0.35 | ORDER BY v0 DESC LIMIT 30
having | tariff | COUNT(*) | phase < 32 | HAVING COUNT(*) > 1900
""",
}


@dataclass(frozen=True)
class Query:
    query_class: str
    keys: tuple[str, ...]
    aggregates: tuple[str, ...]
    condition: str = ""
    selection: str = ""
    join: str = ""
    has_outer_selection: bool = False

    def format_sql(self, table, is_truth=False):
        """With `is_truth`, the statement lists every group, and adds `row_count`."""
        outputs = [f"{key} AS k{index}" for index, key in enumerate(self.keys)]
        outputs += [f"{aggregate} AS v{index}" for index, aggregate in enumerate(self.aggregates)]
        clauses = [
            "SELECT " + ", ".join(outputs + ["COUNT(*) AS row_count"] * is_truth),
            f"FROM {table}",
            self.join,
            self.condition and f"WHERE {self.condition}",
            self.keys and "GROUP BY " + ", ".join(str(index + 1) for index in range(len(self.keys))),
        ]
        sql = " ".join(filter(None, clauses))
        if is_truth:
            return sql
        if self.has_outer_selection:
            return f"SELECT * FROM ({sql}) s " + self.selection.replace(f"HAVING {self.aggregates[0]}", "WHERE v0")
        return f"{sql} {self.selection}".strip()


def parse_query(line):
    query_class, keys, aggregates, *clauses = (field.strip() for field in line.split("|"))
    return Query(query_class, tuple(filter(None, keys.split("; "))), tuple(aggregates.split("; ")), *clauses)


def draw_query(random, specification, rows):
    columns = specification.group_columns
    key_choices = [(), (HOUR,), (DAY, columns[-1]), *((column,) for column in columns)]
    conditions = []
    for column in random.choice(specification.filter_columns, random.integers(0, 3), replace=False):
        threshold = rows[str(column)][int(random.integers(len(rows)))].as_py()
        conditions.append(f"{column} {random.choice(['<=', '>='])} {threshold:.4f}")
    if not conditions or random.random() < 0.5:
        start, end = START_TIME + np.sort(random.integers(0, DURATION_S, 2)).astype("timedelta64[s]")
        conditions.append(f"ts >= '{start}' AND ts < '{end}'")
    summed, averaged = random.choice(specification.measures, 2)
    keys = key_choices[random.integers(len(key_choices))]
    return Query("random", keys, ("COUNT(*)", f"SUM({summed})", f"AVG({averaged})"), " AND ".join(conditions))


def make_queries(table_name, rows):
    specification = TABLES[table_name]
    random = np.random.default_rng(specification.seed + 1000)
    targeted = [parse_query(line) for line in TARGETED_QUERIES[table_name].strip().splitlines()]
    drawn = [draw_query(random, specification, rows) for _ in range(RANDOM_QUERY_COUNT)]
    outer = [replace(query, query_class="outer", has_outer_selection=True) for query in targeted if query.selection]
    return targeted + drawn + outer
