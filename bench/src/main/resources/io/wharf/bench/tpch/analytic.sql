-- window_rank
SELECT position, count(*), sum(o_totalprice)
FROM (
    SELECT o_totalprice, row_number() OVER (PARTITION BY o_custkey ORDER BY o_totalprice DESC, o_orderkey) AS position
    FROM orders) ranked
WHERE position <= 3 GROUP BY position;

-- window_running_sum
SELECT max(running_total), sum(gap_days)
FROM (
    SELECT sum(o_totalprice) OVER history AS running_total, o_orderdate - lag(o_orderdate) OVER history AS gap_days
    FROM orders WINDOW history AS (PARTITION BY o_custkey ORDER BY o_orderdate, o_orderkey)) running;

-- window_moving_average
SELECT count(*)
FROM (
    SELECT o_totalprice, avg(o_totalprice) OVER (PARTITION BY o_custkey ORDER BY o_orderkey ROWS 3 PRECEDING) AS average
    FROM orders WHERE o_orderdate >= date '1997-01-01') averaged
WHERE o_totalprice + 0.001 > average;

-- large_sort
SELECT o_orderkey, o_comment FROM orders ORDER BY o_comment, o_orderkey LIMIT 10 OFFSET 1000000;

-- large_result
SELECT o_orderkey, o_totalprice, o_orderdate, o_comment FROM orders WHERE o_orderdate < date '1992-04-01';

-- count_distinct
SELECT l_shipmode, count(DISTINCT l_partkey), count(DISTINCT l_suppkey) FROM lineitem GROUP BY l_shipmode;

-- numeric_division
SELECT l_returnflag, sum(l_extendedprice / l_quantity) FROM lineitem GROUP BY l_returnflag;

-- ratio_filter
SELECT count(*) FROM lineitem WHERE l_extendedprice / l_quantity > 1500.005;

-- top_averages
SELECT o_custkey, avg(o_totalprice) AS average FROM orders GROUP BY o_custkey ORDER BY average DESC, o_custkey LIMIT 10;

-- monthly_pivot
SELECT CAST(date_trunc('month', l_shipdate) AS date),
    sum(CASE WHEN l_shipmode = 'AIR' THEN l_extendedprice ELSE 0 END),
    sum(l_extendedprice) FILTER (WHERE l_shipmode = 'RAIL'), sum(coalesce(l_tax, 0))
FROM lineitem GROUP BY 1;

-- rollup
SELECT extract(year FROM o_orderdate), o_orderpriority, count(*), stddev(o_totalprice) FROM orders GROUP BY ROLLUP (1, 2);

-- percentile
SELECT o_orderpriority, percentile_disc(0.9) WITHIN GROUP (ORDER BY o_totalprice) FROM orders GROUP BY o_orderpriority;

-- text_functions
SELECT upper(split_part(o_orderpriority, '-', 2)), count(*), sum(length(trim(o_comment)))
FROM orders WHERE lower(o_comment) LIKE '%final%' OR o_comment ILIKE '%BOLD%' GROUP BY 1;
