-- Generated ids follow the ORDER BY of an INSERT. Ranks are compared, because Wharf's ids may have gaps.
CREATE TABLE source (n int, label text);
INSERT INTO source SELECT i, md5(i::text) FROM generate_series(1, 20 + :bulk_rows) i;
CREATE TABLE numbered (id serial PRIMARY KEY, n int);
INSERT INTO numbered (n) SELECT i FROM generate_series(1, 5) i ORDER BY i DESC;
INSERT INTO numbered (n) SELECT n FROM source WHERE n <= 20 ORDER BY label;
INSERT INTO numbered (n) SELECT n FROM source WHERE n <= 20 ORDER BY n DESC LIMIT 7;
INSERT INTO numbered (n) SELECT DISTINCT ON (n % 5) n FROM source WHERE n <= 20 ORDER BY n % 5 DESC, label;
INSERT INTO numbered (n) SELECT n FROM source WHERE n <= 5 UNION SELECT 9 ORDER BY 1 DESC;
INSERT INTO numbered (n) SELECT * FROM (SELECT n FROM source WHERE n <= 20 ORDER BY label DESC) s;
SELECT rank() OVER (ORDER BY id), n FROM numbered;
