-- COPY in text and CSV format. The data of the text format contains tabs.
CREATE TABLE loads (id int PRIMARY KEY, name varchar(12) DEFAULT 'unnamed', amount numeric(6,2), day date, is_valid boolean NOT NULL DEFAULT true);
COPY loads FROM STDIN;
1→plain→1.005→2024-01-05→t
2→\N→\N→\N→no
3→a\tb\\c\nd→-0→1/5/2024→1
4→→ 7 →20240105→TRUE
5→\x41\101\q→1e2→Jan 5 2024→off
\.
COPY loads FROM STDIN WITH (FORMAT csv, HEADER);
id,name,amount,day,is_valid
6,"a,""b""",1,,t
7,"",,,f
8,,"2.5","2024-01-05",y
9,"two
lines",,,t
10, padded ,,,t
11,mid"dle,"x,,,t
\.
COPY loads (amount, id) FROM STDIN WITH (FORMAT csv, DELIMITER ';', NULL 'NA');
NA;12
3;13
\.
COPY loads (id, name) FROM STDIN WITH CSV HEADER QUOTE '''' ESCAPE '\';
ignored
14,'it\'s'
\.
COPY loads (id, name, day) FROM STDIN WITH (FORMAT csv, FORCE_NOT_NULL (name), FORCE_NULL (day));
15,,""
\.
COPY loads (id, name) FROM STDIN WITH (FORMAT csv, HEADER MATCH);
id,name
16,é😀
\.
COPY loads (id, name) FROM STDIN WITH DELIMITER '|' NULL '';
17|
18|a\|b
\.
COPY loads FROM STDIN;
\.
SELECT * FROM loads;
COPY loads TO STDOUT;
COPY loads (name, id) TO STDOUT WITH (FORMAT csv, HEADER);
COPY loads TO STDOUT WITH (FORMAT csv, FORCE_QUOTE *, NULL 'NULL', DELIMITER '|');
COPY loads TO STDOUT WITH (FORMAT csv, FORCE_QUOTE (amount), ESCAPE '\');
COPY loads TO STDOUT WITH (HEADER, DELIMITER ',');
COPY (SELECT name FROM loads ORDER BY id) TO STDOUT CSV;
COPY (SELECT '\.' AS "a,b") TO STDOUT CSV HEADER;
COPY (SELECT n, n / 7.0 FROM generate_series(0, :bulk_rows) n ORDER BY n DESC) TO STDOUT;
COPY (DELETE FROM loads WHERE id = 18 RETURNING id) TO STDOUT; -- refused

-- A failed COPY loads no row
COPY loads (id) FROM STDIN;
100
1
\.
COPY loads (id) FROM STDIN;
100
100
\.
COPY loads (id) FROM STDIN;
100
abc
\.
COPY loads (id) FROM STDIN;
100

\.
COPY loads (id) FROM STDIN;
3000000000
\.
COPY loads (id) FROM STDIN;
\N
\.
COPY loads (id, name) FROM STDIN CSV;
100
\.
COPY loads (id, name) FROM STDIN CSV;
100,a,b
\.
COPY loads (id, name) FROM STDIN CSV;
100,"open
\.
COPY loads (id, name) FROM STDIN CSV;
100,more than twelve
\.
COPY loads (id, amount) FROM STDIN CSV;
100,10000
\.
COPY loads (id, amount) FROM STDIN CSV;
100,"1,5"
\.
COPY loads (id, day) FROM STDIN CSV;
100,2024-02-30
\.
COPY loads (id, day) FROM STDIN CSV;
100,31/01/2024
\.
COPY loads (id, day) FROM STDIN CSV;
100,""
\.
COPY loads (id, is_valid) FROM STDIN CSV;
100,
\.
COPY loads (id, name) FROM STDIN;
100	\xff
\.
COPY loads (id, name) FROM STDIN;
100	\000
\.
COPY loads (id, name) FROM STDIN (FORMAT csv, HEADER MATCH);
name,id
\.
COPY loads (id, id) FROM STDIN;
1
\.
COPY loads (missing) FROM STDIN;
1
\.
COPY missing FROM STDIN;
1
\.
COPY loads FROM STDIN (FORMAT xml);
1
\.
COPY loads FROM STDIN (DELIMITER ',,');
1
\.
COPY loads FROM STDIN (QUOTE '"');
1
\.
COPY loads FROM STDIN (FORMAT csv, FORMAT csv);
1
\.
SELECT count(*) FROM loads;
BEGIN;
DELETE FROM loads WHERE id < 3;
COPY loads (id) FROM STDIN;
1
\.
COPY (SELECT * FROM loads WHERE id < 4) TO STDOUT;
ROLLBACK;
COPY loads (id, name) FROM STDIN WITH (FORMAT csv, ENCODING 'UTF8');
19,x
\.
SELECT * FROM loads;
CREATE TABLE only_generated (a int GENERATED ALWAYS AS (7) STORED, b text GENERATED ALWAYS AS ('x') VIRTUAL);
COPY only_generated FROM STDIN;


\.
COPY only_generated FROM STDIN (FORMAT csv, HEADER);


\.
COPY only_generated FROM STDIN;
7
\.
COPY only_generated (a) FROM STDIN;
\.
SELECT * FROM only_generated;
COPY only_generated TO STDOUT;
COPY only_generated TO STDOUT (FORMAT csv, HEADER);
