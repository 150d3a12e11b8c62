-- One statement a line. The line after a query holds the answer of PostgreSQL 18 with the locale C.UTF-8.
create table t (i int, b bigint, n numeric, d numeric(12,2), f float8, s text, c char(4), dt date, ts timestamp, tz timestamptz, iv interval, j jsonb, js json, a int[], g text)
insert into t values (1,10,1.0,1.50,1.5,'abc','ab','2024-01-31','2024-03-10 01:30:00.5','2024-03-10 06:30:00+00','1 mon 2 days 03:00','{"a":1,"b":[1,2,{"c":"x"}]}','{"a" : 1.0, "b":[1, 2] }','{1,2,3}','x'),(2,-7,1.00,-2.25,-0.5,'Hello World','abcd','2023-12-31','1999-12-31 23:59:59.999','2024-11-03 05:30:00+00','-1 day 01:02:03.5','[1,"a",null]','[1,"a",null]','{}','x'),(3,null,2.345,null,null,'','','2024-02-29',null,null,null,null,null,null,'y'),(null,30000,null,100.00,1e10,null,null,null,'0044-03-15 BC','2000-01-01','1 year','"s"','12.50','{4,null}',null),(7,3,-0.001,0.07,3,'ünï ß','é','1900-01-01','2020-12-31 12:00','1970-01-01','36 hours','{"a":null}','{"a":1,"a":2}','{3,1}','y')
select 7/2
--> [3]
select -7/2
--> [-3]
select 1/0
--> [ERROR 22012]
select 1.0/0
--> [ERROR 22012]
select 1/3.0
--> [0.33333333333333333333]
select 1/30000.0
--> [0.000033333333333333333333]
select 10::numeric^30
--> [1000000000000000000000000000000]
select 2^10
--> [1024]
select 2.5^2
--> [6.2500000000000000]
select 2^0.5
--> [1.4142135623730950]
select 1.5^-3
--> [ERROR 42883]
select 0.0^0
--> [1.0000000000000000]
select (-8.0)^0.5
--> [ERROR 2201F]
select (-2.0)^3
--> [-8.0000000000000000]
select power(10,20)
--> [1e+20]
select sqrt(2.0)
--> [1.414213562373095]
select sqrt(12345678.9)
--> [3513.6418286444622]
select sqrt(0.00001)
--> [0.0031622776601683793]
select sqrt(0.0)
--> [0.000000000000000]
select exp(1.0)
--> [2.7182818284590452]
select exp(-10.5)
--> [0.00002753644934974716]
select exp(20.0)
--> [485165195.40979028]
select ln(2.0)
--> [0.6931471805599453]
select ln(1.05)
--> [0.048790164169432003]
select ln(1.0)
--> [0.0000000000000000]
select ln(1e10)
--> [23.025850929940457]
select log(100.0)
--> [2.0000000000000000]
select log(2,8)
--> [3.0000000000000000]
select log(2.0,1000)
--> [9.9657842846620870]
select log(0.5)
--> [-0.3010299956639812]
select log(1000)
--> [3]
select ln(0.0)
--> [ERROR 2201E]
select log(1.0,5)
--> [ERROR 22012]
select round(2.5)
--> [3]
select round(-2.5)
--> [-3]
select round(2.5::float8)
--> [2]
select round(1234.567,-2)
--> [1200]
select round(1234.567,5)
--> [1234.56700]
select trunc(-1.999,2)
--> [-1.99]
select round(5,2)
--> [5.00]
select round(5)
--> [5]
select ceil(-1.5)
--> [-1]
select floor(-1.5)
--> [-2]
select sign(-2.0)
--> [-1]
select mod(-7,3)
--> [-1]
select 5.5%2
--> [1.5]
select div(7.5,2)
--> [3]
select gcd(12,18)
--> [6]
select lcm(4,6)
--> [12]
select factorial(20)
--> [2432902008176640000]
select width_bucket(5.35,0.024,10.06,5)
--> [3]
select width_bucket(1::float8,10,0,5)
--> [5]
select 1<<31
--> [-2147483648]
select -8>>1
--> [-4]
select 5#3
--> [6]
select ~5
--> [-6]
select @-5
--> [ERROR 42883]
select |/16
--> [4]
select degrees(1)
--> [57.29577951308232]
select radians(33)
--> [0.5759586531581288]
select pi()
--> [3.141592653589793]
select 1e308::float8*10
--> [ERROR 22003]
select 32767::int2+1::int2
--> [ERROR 22003]
select 1.5::real+1
--> [2.5]
select 1.1::real*1.1::real
--> [1.21]
select scale(1.230)
--> [3]
select trim_scale(100.00)
--> [100]
select abs(-2147483648)
--> [ERROR 22003]
select n+1, n*n, n/3, d/3, d*d, d-n, -n, abs(n), round(n,1), round(d), round(d/7*1.05,4), n::int, n::float8, n::text, d::text, n::numeric(5,1), f::numeric, b%4, d%0.2, b/i from t order by i
--> [2.0|1.00|0.33333333333333333333|0.50000000000000000000|2.2500|0.50|-1.0|1.0|1.0|2|0.2250|1|1|1.0|1.50|1.0|1.5|2|0.10|10; 2.00|1.0000|0.33333333333333333333|-0.75000000000000000000|5.0625|-3.25|-1.00|1.00|1.0|-2|-0.3375|1|1|1.00|-2.25|1.0|-0.5|-3|-0.05|-3; 3.345|5.499025|0.78166666666666666667|NULL|NULL|NULL|-2.345|2.345|2.3|NULL|NULL|2|2.345|2.345|NULL|2.3|NULL|NULL|NULL|NULL; 0.999|0.000001|-0.00033333333333333333|0.02333333333333333333|0.0049|0.071|0.001|0.001|0.0|0|0.0105|0|-0.001|-0.001|0.07|0.0|3|3|0.07|0; NULL|NULL|NULL|33.3333333333333333|10000.0000|NULL|NULL|NULL|NULL|100|15.0000|NULL|NULL|NULL|100.00|NULL|10000000000|0|0.00|NULL]
select i/30000.0, i/7.0*0.123, 1/b::numeric from t order by i
--> [0.000033333333333333333333|0.01757142857142857142822|0.10000000000000000000; 0.000066666666666666666667|0.03514285714285714285767|-0.14285714285714285714; 0.000100000000000000000000|0.05271428571428571428589|NULL; 0.00023333333333333333|0.12300000000000000000000|0.33333333333333333333; NULL|NULL|0.000033333333333333333333]
select b::numeric*b*b*b*b*b from t order by i
--> [1000000; 117649; NULL; 729; 729000000000000000000000000]
select n*10000000000000000000 from t order by i
--> [10000000000000000000.0; 10000000000000000000.00; 23450000000000000000.000; -10000000000000000.000; NULL]
select sum(i),sum(b),sum(n),sum(d),sum(f),avg(i),avg(b),avg(n),avg(d),avg(f),min(n),max(n),min(s),max(c),count(distinct n),sum(distinct d),sum(iv),avg(iv),max(iv),min(a),sum(b)/count(*) from t
--> [13|30006|4.344|99.32|10000000004|3.2500000000000000|7501.5000000000000000|1.08600000000000000000|24.8300000000000000|2500000001|-0.001|2.345||é   |3|99.32|1 year 1 mon 1 day 40:02:03.5|3 mons 7 days 28:00:30.875|1 year|{}|6001.2000000000000000]
select sum(i),sum(n),avg(n),avg(d),count(*),array_agg(i),string_agg(s,','),json_agg(i),stddev(d),sum(iv),mode() within group (order by i),percentile_disc(0.5) within group (order by i), bool_and(i>0) from t where false
--> [NULL|NULL|NULL|NULL|0|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL]
select stddev(i),var_pop(b),variance(d),stddev_pop(n),round(stddev(f)::numeric,3),corr(i,b)::real,regr_slope(i,b)::real,covar_pop(i,b)::real,regr_count(i,b),regr_r2(i,b)::real,regr_intercept(i,b)::real from t
--> [2.6299556396765833|168727537.25000000|2513.7339333333333333|0.83388278552803810713|4999999999.333|-0.054614708|-0.020547945|-1|3|0.0029827661|3.3744292]
select corr(i,1),regr_slope(i,1),regr_r2(i,1),regr_r2(1,i),regr_intercept(i,1),stddev(1.0),covar_samp(i,b) filter (where i=1), regr_sxx(i,b) filter (where false) from t
--> [NULL|NULL|NULL|1|NULL|0|NULL|NULL]
select string_agg(s,', ' order by i desc),string_agg(distinct g,'' order by g),array_agg(i order by i desc),array_agg(distinct g),array_agg(n order by i),json_agg(s order by i),jsonb_agg(j order by i),json_object_agg(i,d order by i) filter (where i>0),jsonb_object_agg(g,i order by i) filter (where i>0), bit_or(i), every(i>0) from t
--> [ünï ß, , Hello World, abc|xy|{NULL,7,3,2,1}|{x,y,NULL}|{1.0,1.00,2.345,-0.001,NULL}|["abc", "Hello World", "", "ünï ß", null]|[{"a": 1, "b": [1, 2, {"c": "x"}]}, [1, "a", null], null, {"a": null}, "s"]|{ "1" : 1.50, "2" : -2.25, "3" : null, "7" : 0.07 }|{"x": 2, "y": 7}|7|t]
select array_agg(distinct i), string_agg(distinct s, ','), json_agg(distinct g) from t
--> [{1,2,3,7,NULL}|,Hello World,abc,ünï ß|["x", "y", null]]
select percentile_cont(1.5) within group (order by d) from t
--> [ERROR 22003]
select n::float8, count(*) from t group by n order by n
--> [-0.001|1; 1|2; 2.345|1; NULL|1]
select g, i, grouping(g,i), sum(d), avg(d) from t group by rollup(g,i) order by 1,2,3
--> [x|1|0|1.50|1.50000000000000000000; x|2|0|-2.25|-2.2500000000000000; x|NULL|1|-0.75|-0.37500000000000000000; y|3|0|NULL|NULL; y|7|0|0.07|0.07000000000000000000; y|NULL|1|0.07|0.07000000000000000000; NULL|NULL|0|100.00|100.0000000000000000; NULL|NULL|1|100.00|100.0000000000000000; NULL|NULL|3|99.32|24.8300000000000000]
select n::int, grouping(n), count(*) from t group by cube(n) order by n,2
--> [0|0|1; 1|0|2; 2|0|1; NULL|0|1; NULL|1|5]
select count(*) from (select distinct n from t) x
--> [4]
select count(*) from (select n from t union select 1.000) x
--> [4]
select count(*) from (select n from t except select 1.000) x
--> [3]
select count(*) from (select n from t intersect select d from t) x
--> [1]
select g from t except all select 'x' order by 1
--> [x; y; y; NULL]
select g from t intersect all select g from t where i<4 order by 1
--> [x; x; y]
select i, rank() over (order by n), sum(d) over (order by i), avg(d) over (order by i rows between 1 preceding and current row), lag(n) over (order by i), lead(d,2,0) over (order by i), ntile(2) over (order by i), first_value(s) over (partition by g order by i), nth_value(i,2) over (order by i), count(*) filter (where i>1) over (), sum(n) over (partition by n), percent_rank() over (order by i), string_agg(g,'-') over (order by i), array_agg(i) over (order by i groups 1 preceding exclude current row) from t order by i
--> [1|2|1.50|1.50000000000000000000|NULL|NULL|1|abc|NULL|3|2.00|0|x|NULL; 2|2|-0.75|-0.37500000000000000000|1.0|0.07|1|abc|2|3|2.00|0.25|x-x|{1}; 3|4|-0.75|-2.2500000000000000|1.00|100.00|1||2|3|2.345|0.5|x-x-y|{2}; 7|1|-0.68|0.07000000000000000000|2.345|0|2||2|3|-0.001|0.75|x-x-y-y|{3}; NULL|5|99.32|50.0350000000000000|-0.001|0|2|NULL|2|3|NULL|1|x-x-y-y|{7}]
select i, sum(i) over (order by dt range between interval '40 days' preceding and current row), sum(i) over (order by n range between 1.5 preceding and 0.5 following), sum(i) over (order by i desc range 1 preceding), sum(i) over (order by d range 1.499 preceding) from t order by i
--> [1|3|10|3|8; 2|2|10|5|2; 3|4|6|3|3; 7|7|7|7|7; NULL|NULL|NULL|NULL|NULL]
select lag(i,-1) over (order by i), lag(i,null) over (order by i), lag(i,i) over (order by i) from t order by i
--> [2|NULL|NULL; 3|NULL|NULL; 7|NULL|NULL; NULL|NULL|NULL; NULL|NULL|NULL]
select distinct on (g) g, i from t order by g, i desc
--> [x|2; y|7; NULL|NULL]
select distinct on (n) i from t order by n desc, i
--> [NULL; 3; 1; 7]
select i from t order by n desc, i limit 3 offset 1
--> [3; 1; 2]
select i from t order by i limit (select 2)
--> [1; 2]
select i from t order by i limit -1
--> [ERROR 2201W]
select i from t order by i limit null offset null
--> [1; 2; 3; 7; NULL]
select i+1 from (select i from t order by i desc limit 3) x
--> [NULL; 8; 4]
select i from t where n in (1, 2.345) order by i
--> [1; 2; 3]
select i from t where n > d or n = 1/1.0 order by i
--> [1; 2]
select i from t where n in (select n from t where i=1) order by i
--> [1; 2]
select i, d > all (select n from t where n is not null), i = any(a), i <> all(a), i > any('{1,null}'), i = any(null::int[]), i = all('{}') from t order by i
--> [1|f|t|f|NULL|NULL|t; 2|f|f|t|t|NULL|t; 3|NULL|NULL|NULL|t|NULL|t; 7|f|f|t|t|NULL|t; NULL|t|NULL|NULL|NULL|NULL|t]
select i, (i,g) in (select i,g from t u where u.b>0), (i,g) not in (select i,g from t u where u.b>=t.b), exists(select 1 from t u where u.i>t.i), (select max(u.i) from t u where u.i<t.i), array(select u.i from t u where u.i<t.i order by 1 desc) from t order by i
--> [1|t|f|t|NULL|{}; 2|NULL|f|t|1|{1}; 3|NULL|t|t|2|{2,1}; 7|t|f|f|3|{3,2,1}; NULL|NULL|NULL|f|NULL|{}]
select (select i from t)
--> [ERROR 21000]
select array(select s from t order by i desc), array(select n from t order by n desc, i limit 3), array(select distinct g from t order by 1)
--> [{NULL,"ünï ß","","Hello World",abc}|{NULL,2.345,1.0}|{x,y,NULL}]
select t.i, x.i from t left join lateral (select u.i from t u where u.i>t.i order by 1 limit 2) x on x.i<>3 order by 1,2
--> [1|2; 2|7; 3|7; 7|NULL; NULL|NULL]
select t.i, u.i from t full join t u on t.i=u.i+1 and u.g='x' order by 1,2
--> [1|NULL; 2|1; 3|2; 7|NULL; NULL|3; NULL|7; NULL|NULL; NULL|NULL]
select t.i, u.i from t left join t u on u.i = (select max(i) from t v where v.i<t.i) order by 1,2
--> [1|NULL; 2|1; 3|2; 7|3; NULL|NULL]
select t.i, u.i from t left join t u on u.i in (select i+t.i from t v) order by 1,2
--> [1|2; 1|3; 2|3; 3|NULL; 7|NULL; NULL|NULL]
select t.i, u.i from t right join t u on t.n=u.n and t.i<u.i order by 1,2
--> [1|2; NULL|1; NULL|3; NULL|7; NULL|NULL]
select i, x, o from t, unnest(a) with ordinality u(x,o) order by 1,3
--> [1|1|1; 1|2|2; 1|3|3; 7|3|1; 7|1|2; NULL|4|1; NULL|NULL|2]
select i, x from t left join lateral generate_series(1,i/2) x on true order by 1,2
--> [1|NULL; 2|1; 3|1; 7|1; 7|2; 7|3; NULL|NULL]
select i, unnest(a) from t order by 1,2
--> [1|1; 1|2; 1|3; 7|1; 7|3; NULL|4; NULL|NULL]
select * from generate_series(10,1,-4) with ordinality
--> [10|1; 6|2; 2|3]
select * from generate_series(1,5,0)
--> [ERROR 22023]
select * from generate_series(1.0,2,0.25)
--> [1.0; 1.25; 1.50; 1.75; 2.00]
select * from generate_series('2024-01-31'::date,'2024-05-01','1 month')
--> [2024-01-31 00:00:00+00; 2024-02-29 00:00:00+00; 2024-03-29 00:00:00+00; 2024-04-29 00:00:00+00]
select * from generate_series(1,(select count(*) from t))
--> [1; 2; 3; 4; 5]
select * from unnest(array[1,2],array['a'])
--> [1|a; 2|NULL]
with recursive r(x,y) as (select 1,1::numeric union all select x+1,y*(x+1) from r where x<10) select * from r order by x
--> [1|1; 2|2; 3|6; 4|24; 5|120; 6|720; 7|5040; 8|40320; 9|362880; 10|3628800]
with recursive r(x) as (select 1 union select (x+1)%3 from r), q as (select * from r) select * from q a, q b where a.x=b.x order by 1
--> [0|0; 1|1; 2|2]
with w as (select i, random() r from t) select count(*) from w a join w b on a.r=b.r
--> [5]
select count(distinct r), count(distinct u) from (select random()*2+1 r, gen_random_uuid() u from t) x
--> [5|5]
select count(*) from t having count(*)>1
--> [5]
select 1 from t group by ()
--> [1]
select from t where i=1
--> []
select case when i=2 then d else 0 end, coalesce(d,0), coalesce(n,d), nullif(n,1), greatest(n,d,0), least(i,b), least(1.5,i) from t order by i
--> [0|1.50|1.0|NULL|1.50|1|1; -2.25|-2.25|1.00|NULL|1.00|-7|1.5; 0|0|2.345|2.345|2.345|3|1.5; 0|0.07|-0.001|-0.001|0.07|3|1.5; 0|100.00|100.00|NULL|100.00|30000|1.5]
select sum(case when i=2 then d else 0 end), coalesce(sum(d) filter (where false),0), 100.0*sum(d)/sum(i) from t
--> [-2.25|0|764.0000000000000000]
select s||i, s||d, c||'|', concat(c,i,true,n,dt,null), concat_ws('-',s,i,null), upper(s), lower(s), initcap(s), length(s), length(c), octet_length(c), left(s,-2), right(s,2), lpad(s,5,'xy'), rpad(s,4), reverse(s), substring(s from 2 for 3), substring(s,-1,3), position('l' in s), md5(s), c like 'ab', c like 'ab%', s ilike 'h%', s::varchar(2), s::char(5), c='ab  ', true||s from t order by i
--> [abc1|abc1.50|ab||ab  1t1.02024-01-31|abc-1|ABC|abc|Abc|3|2|4|a|bc|xyabc|abc |cba|bc|a|0|900150983cd24fb0d6963f7d28e17f72|f|t|f|ab|abc  |t|trueabc; Hello World2|Hello World-2.25|abcd||abcd2t1.002023-12-31|Hello World-2|HELLO WORLD|hello world|Hello World|11|4|4|Hello Wor|ld|Hello|Hell|dlroW olleH|ell|H|3|b10a8db164e0754105b7a99be72e3fe5|f|t|t|He|Hello|f|trueHello World; 3|NULL|||    3t2.3452024-02-29|-3||||0|0|4|||xyxyx|    ||||0|d41d8cd98f00b204e9800998ecf8427e|f|f|f||     |f|true; ünï ß7|ünï ß0.07|é||é   7t-0.0011900-01-01|ünï ß-7|ÜNÏ ß|ünï ß|Ünï ß|5|1|5|ünï| ß|ünï ß|ünï |ß ïnü|nï |ü|0|38129b704482106a9d2b92f63d8c6759|f|f|f|ün|ünï ß|f|trueünï ß; NULL|NULL|NULL|t||NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL]
select trim(both 'xy' from 'xyaxy')
--> [a]
select ltrim('  a ')
--> [a ]
select split_part('a,b,c',',',-1)
--> [c]
select length(replace(repeat('a',1000000) || 'b', repeat('a',50000) || 'b', 'x'))
--> [950001]
select split_part('abc','',1)
--> [abc]
select translate('hello','el','i')
--> [hio]
select overlay('Txxxxas' placing 'hom' from 2 for 4)
--> [Thomas]
select repeat('ab',-1)
--> []
select ascii('é')
--> [233]
select chr(8364)
--> [€]
select chr(0)
--> [ERROR 54000]
select format('%s %I %L %%, %1$s %5s|%-5s|','a','B c',null,'x')
--> [a "B c" NULL %, a   B c|     |]
select format('%s %-4s|%3$L',1.50,'x',E'a\\''b')
--> [1.50 x   |E'a\\''b']
select format('%z',1)
--> [ERROR 22023]
select quote_ident('select')
--> ["select"]
select quote_literal(1)
--> ['1']
select quote_nullable(null)
--> [NULL]
select to_hex(-1)
--> [ffffffff]
select encode('abc','base64')
--> [YWJj]
select decode('4142','hex')
--> [\x4142]
select sha256('a')
--> [\xca978112ca1bbdcafac231b39a23dc4da786eff8147c4e72b9807785afee48bb]
select crc32('')
--> [0]
select crc32('123456789')
--> [3421780262]
select crc32('\xffffffff')
--> [4294967295]
select crc32(null) is null
--> [t]
select sum(crc32(convert_to('é' || nullif(g, 7), 'UTF8'))) from generate_series(1, 5000) g
--> [11096135736693]
select convert_from('\x41','UTF8')
--> [A]
select substring('\x010203'::bytea,2,1)
--> [\x02]
select starts_with('abc','ab')
--> [t]
select 'a_c' like 'a\_c'
--> [t]
select 'a%' like 'a#%' escape '#'
--> [t]
select 'a\' like 'a\' escape ''
--> [t]
select 'abc' similar to 'a%'
--> [t]
select 'abc' similar to '(a|b)_[c-d]+'
--> [t]
select 'a.c' not similar to 'a.c'
--> [f]
select substring('abc',2,-1)
--> [ERROR 22011]
select 1||2
--> [ERROR 42883]
select '1'+'2'
--> [ERROR 42725]
select '1'+2
--> [3]
select lower(1)
--> [ERROR 42883]
select 'a'||null
--> [NULL]
select length('a'::varchar)
--> [1]
select bit_length('é')
--> [16]
select regexp_replace('foobarbaz','b(..)','X\1Y\&\\','g')
--> [fooXarYbar\XazYbaz\]
select regexp_replace('aAa','a','','gi')
--> []
select regexp_replace('abc','','-','g')
--> [-a-b-c-]
select regexp_replace('abc','x*','-','g')
--> [-a-b-c-]
select regexp_replace('abc','b*','-','g')
--> [-a--c-]
select regexp_match('foobar','(o+)(x)?')
--> [{oo,NULL}]
select regexp_match('abcd','a|ab|abc')
--> [{abc}]
select substring('foobar' from 'o(.)b')
--> [o]
select substring('foobar' from 'o+?')
--> [o]
select regexp_split_to_array('a  b c','\s+')
--> [{a,b,c}]
select regexp_split_to_array('abc','')
--> [{a,b,c}]
select regexp_split_to_array('the quick','\s*')
--> [{t,h,e,q,u,i,c,k}]
select regexp_split_to_array(',a,',',')
--> [{"",a,""}]
select regexp_count('ababab','ab',2)
--> [2]
select regexp_substr('a1b22','\d+',1,2)
--> [22]
select regexp_like('A','a','i')
--> [t]
select 'a' ~ '('
--> [ERROR 2201B]
select 'é' ~ '^\w$'
--> [t]
select E'a\nb' ~ 'a.b'
--> [t]
select 'a b' ~ '\yb'
--> [t]
select 'A' ~ '(?i)a'
--> [t]
select 'a]' ~ '[]a]+$'
--> [t]
select 'a-b' ~ '^[\w-]+$'
--> [t]
select regexp_matches('a1b2','([a-z])(\d)','g')
--> [{a,1}; {b,2}]
select regexp_split_to_table('a,b',',')
--> [a; b]
select regexp_instr('abc','c')
--> [3]
select s ~ 'l+', s !~* '^h', regexp_replace(s,'[aeiou]','#','g'), regexp_matches(s,'l(.)') from t order by i
--> [t|f|H#ll# W#rld|{l}]
select dt+1, dt-dt, dt-'2000-01-01', dt+iv, ts+iv, tz-iv, ts-'2000-01-01', tz-ts, iv*1.5, iv/7, -iv, iv+iv, age(ts,'2001-04-10 12:00'), age(dt,'2023-03-31'), justify_interval(iv), justify_hours(iv), justify_days(iv*20), ts::date, ts::time, dt+time '10:00', tz at time zone 'Asia/Tokyo', ts at time zone 'America/New_York', ts at time zone 'UTC+3' from t order by i
--> [2024-02-01|0|8796|2024-03-02 03:00:00|2024-04-12 04:30:00.5|2024-02-08 03:30:00+00|8835 days 01:30:00.5|04:59:59.5|1 mon 18 days 04:30:00|4 days 14:08:34.261029|-1 mons -2 days -03:00:00|2 mons 4 days 06:00:00|22 years 10 mons 29 days 13:30:00.5|10 mons|1 mon 2 days 03:00:00|1 mon 2 days 03:00:00|1 year 9 mons 10 days 60:00:00|2024-03-10|01:30:00.5|2024-01-31 10:00:00|2024-03-10 15:30:00|2024-03-10 06:30:00.5+00|2024-03-10 04:30:00.5+00; 2024-01-01|0|8765|2023-12-30 01:02:03.5|1999-12-31 01:02:03.499|2024-11-04 04:27:56.5+00|-00:00:00.001|9073 days 05:30:00.001|-1 days -10:26:54.75|-03:16:50.928572|1 day -01:02:03.5|-2 days +02:04:07|-1 years -3 mons -9 days -12:00:00.001|9 mons|-22:57:56.5|-22:57:56.5|-20 days +20:41:10|1999-12-31|23:59:59.999|2023-12-31 10:00:00|2024-11-03 14:30:00|2000-01-01 04:59:59.999+00|2000-01-01 02:59:59.999+00; 2024-03-01|0|8825|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|10 mons 29 days|NULL|NULL|NULL|NULL|NULL|2024-02-29 10:00:00|NULL|NULL|NULL; 1900-01-02|0|-36524|1900-01-02 12:00:00|2021-01-02 00:00:00|1969-12-30 12:00:00+00|7670 days 12:00:00|-18627 days -12:00:00|54:00:00|05:08:34.285714|-36:00:00|72:00:00|19 years 8 mons 21 days|-123 years -2 mons -30 days|1 day 12:00:00|1 day 12:00:00|720:00:00|2020-12-31|12:00:00|1900-01-01 10:00:00|1970-01-01 09:00:00|2020-12-31 17:00:00+00|2020-12-31 15:00:00+00; NULL|NULL|NULL|NULL|0043-03-15 00:00:00 BC|1999-01-01 00:00:00+00|-746117 days|746117 days|1 year 6 mons|1 mon 21 days 10:17:08.5344|-1 years|2 years|-2044 years -26 days -12:00:00|NULL|1 year|1 year|20 years|0044-03-15 BC|00:00:00|NULL|2000-01-01 09:00:00|0044-03-15 04:56:02+00 BC|0044-03-15 03:00:00+00 BC]
select extract(year from ts), extract(year from ts)/10, extract(second from ts), extract(milliseconds from ts), extract(epoch from ts), extract(epoch from dt), extract(dow from dt), extract(isoyear from dt), extract(week from dt), extract(century from ts), extract(decade from ts), extract(millennium from dt), extract(epoch from iv), extract(hour from iv), extract(quarter from iv), extract(second from iv), date_part('epoch',ts), date_part('hour',dt), date_part('month',tz), extract(timezone from tz) from t order by i
--> [2024|202.4000000000000000|0.500000|500.000|1710034200.500000|1706659200|3|2024|5|21|202|3|2775600.000000|3|1|0.000000|1710034200.5|0|3|0; 1999|199.9000000000000000|59.999000|59999.000|946684799.999000|1703980800|0|2023|52|20|199|3|-82676.500000|1|1|3.500000|946684799.999|0|11|0; NULL|NULL|NULL|NULL|NULL|1709164800|4|2024|9|NULL|NULL|3|NULL|NULL|NULL|NULL|NULL|0|NULL|NULL; 2020|202.0000000000000000|0.000000|0.000|1609416000.000000|-2208988800|1|1900|1|21|202|2|129600.000000|36|1|0.000000|1609416000|0|1|0; -44|-4.4000000000000000|0.000000|0.000|-63517824000.000000|NULL|NULL|NULL|NULL|-1|-5|NULL|31557600.000000|0|1|0.000000|-63517824000|NULL|1|0]
select date_trunc('month',dt), date_trunc('week',ts), date_trunc('century',ts), date_trunc('decade',ts), date_trunc('millennium',ts), date_trunc('quarter',tz), date_trunc('milliseconds',ts), date_trunc('hour',iv), date_trunc('day',tz,'Australia/Sydney'), date_bin('15 minutes',ts,'2001-01-01') from t order by i
--> [2024-01-01 00:00:00+00|2024-03-04 00:00:00|2001-01-01 00:00:00|2020-01-01 00:00:00|2001-01-01 00:00:00|2024-01-01 00:00:00+00|2024-03-10 01:30:00.5|1 mon 2 days 03:00:00|2024-03-09 13:00:00+00|2024-03-10 01:30:00; 2023-12-01 00:00:00+00|1999-12-27 00:00:00|1901-01-01 00:00:00|1990-01-01 00:00:00|1001-01-01 00:00:00|2024-10-01 00:00:00+00|1999-12-31 23:59:59.999|-1 days +01:00:00|2024-11-02 13:00:00+00|1999-12-31 23:45:00; 2024-02-01 00:00:00+00|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL; 1900-01-01 00:00:00+00|2020-12-28 00:00:00|2001-01-01 00:00:00|2020-01-01 00:00:00|2001-01-01 00:00:00|1970-01-01 00:00:00+00|2020-12-31 12:00:00|36:00:00|1969-12-31 14:00:00+00|2020-12-31 12:00:00; NULL|0044-03-11 00:00:00 BC|0100-01-01 00:00:00 BC|0051-01-01 00:00:00 BC|1000-01-01 00:00:00 BC|2000-01-01 00:00:00+00|0044-03-15 00:00:00 BC|1 year|1999-12-31 13:00:00+00|0044-03-15 00:00:00 BC]
select to_char(ts,'YYYY-MM-DD HH24:MI:SS.MS US Month Mon MON day Dy DDD D ID IW IYYY WW W Q J CC AM bc HH12 FMDDth "of" FMMonth YY RM SSSS'), to_char(tz,'TZ OF TZH:TZM'), to_char(dt,'FMDay, DD.MM.YYYY "T"'), to_char(iv,'DD HH24:MI:SS') from t order by i
--> [2024-03-10 01:30:00.500 500000 March     Mar MAR sunday    Sun 070 1 7 10 2024 10 2 1 2460380 21 AM ad 01 10th of March 24 III  5400|UTC +00 +00:00|Wednesday, 31.01.2024 T|02 03:00:00; 1999-12-31 23:59:59.999 999000 December  Dec DEC friday    Fri 365 6 5 52 1999 53 5 4 2451544 20 PM ad 11 31st of December 99 XII  86399|UTC +00 +00:00|Sunday, 31.12.2023 T|-1 01:02:03; NULL|NULL|Thursday, 29.02.2024 T|NULL; 2020-12-31 12:00:00.000 000000 December  Dec DEC thursday  Thu 366 5 4 53 2020 53 5 4 2459215 21 PM ad 12 31st of December 20 XII  43200|UTC +00 +00:00|Monday, 01.01.1900 T|00 36:00:00; 0044-03-15 00:00:00.000 000000 March     Mar MAR friday    Fri 074 6 5 11 0044 11 3 1 1705428 -01 AM bc 12 15th of March 44 III  0|UTC +00 +00:00|NULL|00 00:00:00]
select extract(hour from date '2020-01-01')
--> [ERROR 0A000]
select extract(foo from now())
--> [ERROR 22023]
select extract(minute from time '10:20')
--> [20]
select extract(epoch from time '10:20')
--> [37200.000000]
select make_date(2023,2,29)
--> [ERROR 22008]
select make_date(-1,2,29)
--> [0001-02-29 BC]
select make_time(1,2,3.5)
--> [01:02:03.5]
select make_timestamp(2020,1,2,3,4,5.25)
--> [2020-01-02 03:04:05.25]
select make_timestamptz(2020,1,2,3,4,5,'CET')
--> [2020-01-02 02:04:05+00]
select make_interval(1,2,3,4,5,6,7.5)
--> [1 year 2 mons 25 days 05:06:07.5]
select make_interval(days=>3)
--> [3 days]
select to_timestamp(1700000000.123456)
--> [2023-11-14 22:13:20.123456+00]
select to_timestamp(-1.5)
--> [1969-12-31 23:59:58.5+00]
select to_date('05 Dec 2000','DD Mon YYYY')
--> [2000-12-05]
select to_date('20240229','YYYYMMDD')
--> [2024-02-29]
select to_date('2023-02-29','YYYY-MM-DD')
--> [ERROR 22008]
select to_date('1/2/24','MM/DD/YY')
--> [2024-01-02]
select to_date('2024','YYYY-MM')
--> [2024-01-01]
select to_date('x','YYYY')
--> [ERROR 22007]
select to_timestamp('2024-01-02T03:04:05.12+05:30','YYYY-MM-DD"T"HH24:MI:SS.MSTZH:TZM')
--> [2024-01-01 21:34:05.12+00]
select to_timestamp('12:30 am','HH:MI AM')
--> [0001-01-01 00:30:00+00 BC]
select to_timestamp('2024-01-02 15:04','YYYY-MM-DD HH:MI')
--> [ERROR 22007]
select to_date('March 3rd, 2021','Month DDth, YYYY')
--> [2021-03-03]
select time '23:00'+interval '2 hours'
--> [01:00:00]
select time '10:00'-time '12:00'
--> [-02:00:00]
select interval '1 mon'/0
--> [ERROR 22012]
select 2*interval '1.5 days'
--> [2 days 24:00:00]
select interval '1 mon -1 day'<interval '29 days 1 hour'
--> [t]
select date '2020-01-01'+'1'
--> [ERROR 42725]
select date '2020-01-01'-'1 day'::interval
--> [2019-12-31 00:00:00]
select timestamp '2020-01-01'-'1 day'
--> [ERROR 22007]
select timestamp '2020-01-01'+'1 day'
--> [2020-01-02 00:00:00]
select isfinite(date 'infinity')
--> [f]
select date(timestamp '2020-01-01 10:00')
--> [2020-01-01]
select date_trunc('day','2020-01-01')
--> [ERROR 42725]
select to_char(time '10:05','HH24MI')
--> [1005]
select to_char(1234.5,'9,999.99')
--> [ 1,234.50]
select to_char(-1234.5,'999,999.00')
--> [  -1,234.50]
select to_char(0.5,'9.99')
--> [  .50]
select to_char(0.5,'0.99')
--> [ 0.50]
select to_char(0,'999')
--> [   0]
select to_char(0,'9.9')
--> [  .0]
select to_char(0,'FM9.9')
--> [0.]
select to_char(12.50,'FM999.99')
--> [12.5]
select to_char(12,'FM999.90')
--> [12.00]
select to_char(12,'FM999.99')
--> [12.]
select to_char(5,'000')
--> [ 005]
select to_char(-5,'FM000')
--> [-005]
select to_char(12345,'99.9')
--> [ ##.#]
select to_char(12,'S999')
--> [ +12]
select to_char(-12,'999MI')
--> [ 12-]
select to_char(12,'999S')
--> [ 12+]
select to_char(1234567.891,'FM$9,999,999.00')
--> [$1,234,567.89]
select to_char(12.5,'$999.99')
--> [$  12.50]
select to_char(12.345::float8,'990.0%')
--> [  12.3%]
select to_char(2,'9th')
--> [ 2nd]
select to_char(-0.001,'0.0')
--> [ 0.0]
select to_char(1234,'9G999D99')
--> [ 1,234.00]
select to_char(-0.1,'FM9.99')
--> [-.1]
select to_char(0.1::float8,'0.99999999999999999999')
--> [ 0.10000000000000]
select to_number('12,454.8-','99G999D9S')
--> [-12454.8]
select to_number('$1,234.567','L9,999.99')
--> [1234.56]
select to_number('abc','999')
--> [ERROR 22P02]
select a[1], a[0], a[2:3], a[:1], array_length(a,1), cardinality(a), a||5, 0||a, a||a, a@>'{1}', a&&array[3,4], array_position(a,3), array_position(a,null), array_remove(a,null), array_to_string(a,','), array_to_string(a,',','*'), a='{1,2,3}', a<array[3], array[i,b], array[n], array_upper(a,1), array_dims(a), a::text, a::text[] from t order by i
--> [1|NULL|{2,3}|{1}|3|3|{1,2,3,5}|{0,1,2,3}|{1,2,3,1,2,3}|t|t|3|NULL|{1,2,3}|1,2,3|1,2,3|t|t|{1,10}|{1.0}|3|[1:3]|{1,2,3}|{1,2,3}; NULL|NULL|{}|{}|NULL|0|{5}|{0}|{}|f|f|NULL|NULL|{}|||f|t|{2,-7}|{1.00}|NULL|NULL|{}|{}; NULL|NULL|NULL|NULL|NULL|NULL|{5}|{0}|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|{3,NULL}|{2.345}|NULL|NULL|NULL|NULL; 3|NULL|{1}|{3}|2|2|{3,1,5}|{0,3,1}|{3,1,3,1}|t|t|1|NULL|{3,1}|3,1|3,1|f|f|{7,3}|{-0.001}|2|[1:2]|{3,1}|{3,1}; 4|NULL|{NULL}|{4}|2|2|{4,NULL,5}|{0,4,NULL}|{4,NULL,4,NULL}|f|t|NULL|2|{4}|4|4,*|f|f|{NULL,30000}|{NULL}|2|[1:2]|{4,NULL}|{4,NULL}]
select string_to_array('a,,b',',')
--> [{a,"",b}]
select string_to_array('',',')
--> [{}]
select string_to_array('abc',null)
--> [{a,b,c}]
select string_to_array('a,b',',','b')
--> [{a,NULL}]
select array_cat(null::int[],null)
--> [NULL]
select array_append('{1}',2.5)
--> [{1,2.5}]
select array['a']||'{b}'
--> [{a,b}]
select array['a']||'b'::text
--> [{a,b}]
select array_sort(array[3,null,1])
--> [{1,3,NULL}]
select generate_subscripts(array[5,6],1)
--> [1; 2]
select array[]::int[]
--> [{}]
select num_nulls(1,null)
--> [1]
select pg_typeof(1.5)
--> [numeric]
select pg_typeof(1+1::int8)
--> [bigint]
select pg_typeof(1::real+1)
--> [double precision]
select pg_typeof(round(1))
--> [double precision]
select pg_typeof(sum(1::int8))
--> [numeric]
select pg_typeof('a'::varchar||'b')
--> [text]
select pg_typeof(coalesce('a'::varchar,'b'::text))
--> [character varying]
select pg_typeof(coalesce('a'::char(2),'b'::varchar))
--> [character]
select pg_typeof(max('a'::varchar))
--> [text]
select pg_typeof(date_trunc('day',current_date))
--> [timestamp with time zone]
select pg_typeof(1::int2+1::int2)
--> [smallint]
select pg_typeof(2^2)
--> [double precision]
select pg_typeof(avg(1::real))
--> [double precision]
select max(true)
--> [ERROR 42883]
select sum('1')
--> [ERROR 42725]
select max('a')
--> [a]
select count(null)
--> [0]
select pg_sleep(0.01)
--> []
select cot(1)
--> [0.6420926159343306]
select pg_size_pretty(123456::int8)
--> [121 kB]
select case 2 when 1 then 1 / 0 + 4::real when min(i) + 1 then 5 end from t
--> [5]
select case when 0 is null or not 0 > 0 then f else 1 / 0 + 4::float8 end, case when 0 <> 0 and i > 0 then 1 / 0::float8 + 1 else f end from t where i = 1
--> [1.5|1.5]
select pg_size_pretty(-10.5), pg_size_pretty(10485247::int8), pg_size_pretty(-10485248::int8), pg_size_pretty(11528652096115048447), pg_size_pretty('-9223372036854775808'::int8)
--> [-10.5 bytes|10239 kB|-10 MB|10239 PB|-8192 PB]
select count(*) filter (where random() = random()), count(*) filter (where gen_random_uuid() = gen_random_uuid()) from generate_series(1, 160000) a(x)
--> [0|0]
select round(count(*) filter (where random() < 0.5 and random() < 0.5) / 1e4), round(sum(((random() < 0.5 and x > 0) or (random() < 0.5 and x > 1))::int) / 1e4), round(count(case when random() < 0.5 then null when random() < 0.5 then 1 end) / 1e4) from generate_series(1, 160000) a(x)
--> [4|12|4]
select round(count(*) / 1e4) from generate_series(1, 160000) a(x) where exists (select from generate_series(0, 0) b(y) where y = x - x and random() < 0.5 and random() < 0.5)
--> [4]
select round(count(y) / 1e4) from generate_series(1, 160000) a(x) left join generate_series(1, 160000) b(y) on x = y and random() < 0.5 and random() < 0.5
--> [4]
select round(count(*) / 1e4) from generate_series(1, 160000) a(x) join generate_series(1, 160000) b(y) on x = y and x = y + floor(random() * 2)::int
--> [8]
select round(count(*) / 1e4) from (select x from generate_series(1, 160000) a(x) group by x having random() < 0.5 and random() < 0.5) s
--> [4]
select round(count(*) / 1e4) from (select x from generate_series(1, 160000) a(x) where random() < 0.5) s where random() < 0.5
--> [4]
select round(count(*) / 1e4) from generate_series(1, 160000) a(x) where (x % 2)::float8 = floor(random() * 2) and (x % 2)::float8 = 0
--> [4]
select round(count(*) / 1e4) from generate_series(1, 160000) a(x) where not (random() < 0.5 or random() < 0.5)
--> [4]
select round(count(*) / 1e4) from generate_series(1, 160000) a(x) where random() < 0.25 and random() > 0.75
--> [1]
select round(count(*) / 1e4) from generate_series(1, 160000) a(x) where random() between 0.25 and 0.75
--> [9]
select round(count(*) / 1e4) from generate_series(1, 160000) a(x) where random() < 0.5 and random() < 0.5
--> [4]
select j->'a', j->>'a', j->1, j->>-1, j#>'{b,2}', j#>>'{b,2,c}', js->'b', js->>'a', js->0, j@>'{"a":1.0}', j@>'"a"', j?'a', j?|array['a','z'], j||'{"z":1}', jsonb_typeof(j), json_typeof(js), j::text, js::jsonb, jsonb_strip_nulls(j), j['a'], jsonb_extract_path_text(j,'b','0') from t order by i
--> [1|1|NULL|NULL|{"c": "x"}|x|[1, 2]|1.0|NULL|t|f|t|t|{"a": 1, "b": [1, 2, {"c": "x"}], "z": 1}|object|object|{"a": 1, "b": [1, 2, {"c": "x"}]}|{"a": 1.0, "b": [1, 2]}|{"a": 1, "b": [1, 2, {"c": "x"}]}|1|1; NULL|NULL|"a"|NULL|NULL|NULL|NULL|NULL|1|f|t|t|t|[1, "a", null, {"z": 1}]|array|array|[1, "a", null]|[1, "a", null]|[1, "a", null]|NULL|NULL; NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL; null|NULL|NULL|NULL|NULL|NULL|NULL|2|NULL|f|f|t|t|{"a": null, "z": 1}|object|object|{"a": null}|{"a": 2}|{}|null|NULL; NULL|NULL|NULL|s|NULL|NULL|NULL|NULL|NULL|f|f|f|f|["s", {"z": 1}]|string|number|"s"|12.50|"s"|NULL|NULL]
select to_json(ts), to_jsonb(tz), to_json(dt), to_json(a), to_jsonb(a), to_json(iv), to_json(f), json_build_object('a',i,'b',s,1,js,'c',c), jsonb_build_object('n',n,'aa',a), json_build_array(i,s,j,true) from t order by i
--> ["2024-03-10T01:30:00.5"|"2024-03-10T06:30:00+00:00"|"2024-01-31"|[1,2,3]|[1, 2, 3]|"1 mon 2 days 03:00:00"|1.5|{"a" : 1, "b" : "abc", "1" : {"a" : 1.0, "b":[1, 2] }, "c" : "ab  "}|{"n": 1.0, "aa": [1, 2, 3]}|[1, "abc", {"a": 1, "b": [1, 2, {"c": "x"}]}, true]; "1999-12-31T23:59:59.999"|"2024-11-03T05:30:00+00:00"|"2023-12-31"|[]|[]|"-1 days +01:02:03.5"|-0.5|{"a" : 2, "b" : "Hello World", "1" : [1,"a",null], "c" : "abcd"}|{"n": 1.00, "aa": []}|[2, "Hello World", [1, "a", null], true]; NULL|NULL|"2024-02-29"|NULL|NULL|NULL|NULL|{"a" : 3, "b" : "", "1" : null, "c" : "    "}|{"n": 2.345, "aa": null}|[3, "", null, true]; "2020-12-31T12:00:00"|"1970-01-01T00:00:00+00:00"|"1900-01-01"|[3,1]|[3, 1]|"36:00:00"|3|{"a" : 7, "b" : "ünï ß", "1" : {"a":1,"a":2}, "c" : "é   "}|{"n": -0.001, "aa": [3, 1]}|[7, "ünï ß", {"a": null}, true]; "0044-03-15T00:00:00 BC"|"2000-01-01T00:00:00+00:00"|NULL|[4,null]|[4, null]|"1 year"|10000000000|{"a" : null, "b" : null, "1" : 12.50, "c" : null}|{"n": null, "aa": [4, null]}|[null, null, "s", true]]
select '{"a":1,"b":2}'::jsonb-'a'
--> [{"b": 2}]
select '[1,2,3]'::jsonb - -1
--> [[1, 2]]
select '{"a":{"b":1}}'::jsonb#-'{a,b}'
--> [{"a": {}}]
select jsonb_set('{"a":[1]}','{a,5}','2')
--> [{"a": [1, 2]}]
select jsonb_set('{"a":[1]}','{a,-5}','2')
--> [{"a": [2, 1]}]
select jsonb_set('{"a":[1]}','{b}','2',false)
--> [{"a": [1]}]
select jsonb_set('{"a":[1]}','{a,0}','"x"')
--> [{"a": ["x"]}]
select jsonb_array_length('{}')
--> [ERROR 22023]
select json_array_length('[1,[2,3]]')
--> [2]
select * from jsonb_each('{"a":1,"b":"x"}')
--> [a|1; b|"x"]
select * from json_each_text('{"a":null,"b":"x\n"}')
--> [a|NULL; b|x\n]
select jsonb_array_elements('[1,{"a":2}]')
--> [1; {"a": 2}]
select jsonb_array_elements_text('["a",null]')
--> [a; NULL]
select jsonb_object_keys('{"b":1,"a":2}')
--> [a; b]
select '{"a":1.0}'::jsonb='{"a":1}'
--> [t]
select json_build_object()
--> [{}]
select '1'::jsonb->0
--> [1]
select ('{"a":"5"}'::jsonb->>'a')::int+1
--> [6]
select jsonb_pretty('[]')
--> [[\n]]
select count(*) from (select j from t union select '{"a":1.00,"b":[1,2,{"c":"x"}]}') x
--> [5]
set time zone 'America/New_York'
select tz, tz+interval '1 day', tz+interval '24 hours', tz+iv, tz::date, tz::timestamp, ts::timestamptz, dt::timestamptz, date_trunc('day',tz), date_trunc('hour',tz), extract(hour from tz), extract(timezone_hour from tz), tz::text, to_char(tz,'HH24 TZ OF'), to_json(tz), age(tz,'2020-01-01'), tz>dt, 'x'||tz from t order by i
--> [2024-03-10 01:30:00-05|2024-03-11 01:30:00-04|2024-03-11 02:30:00-04|2024-04-12 04:30:00-04|2024-03-10|2024-03-10 01:30:00|2024-03-10 01:30:00.5-05|2024-01-31 00:00:00-05|2024-03-10 00:00:00-05|2024-03-10 01:00:00-05|1|-5|2024-03-10 01:30:00-05|01 EST -05|"2024-03-10T01:30:00-05:00"|4 years 2 mons 9 days 01:30:00|t|x2024-03-10 01:30:00-05; 2024-11-03 01:30:00-04|2024-11-04 01:30:00-05|2024-11-04 00:30:00-05|2024-11-02 02:32:03.5-04|2024-11-03|2024-11-03 01:30:00|1999-12-31 23:59:59.999-05|2023-12-31 00:00:00-05|2024-11-03 00:00:00-04|2024-11-03 01:00:00-04|1|-4|2024-11-03 01:30:00-04|01 EDT -04|"2024-11-03T01:30:00-04:00"|4 years 10 mons 2 days 01:30:00|t|x2024-11-03 01:30:00-04; NULL|NULL|NULL|NULL|NULL|NULL|NULL|2024-02-29 00:00:00-05|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL; 1969-12-31 19:00:00-05|1970-01-01 19:00:00-05|1970-01-01 19:00:00-05|1970-01-02 07:00:00-05|1969-12-31|1969-12-31 19:00:00|2020-12-31 12:00:00-05|1900-01-01 00:00:00-05|1969-12-31 00:00:00-05|1969-12-31 19:00:00-05|19|-5|1969-12-31 19:00:00-05|19 EST -05|"1969-12-31T19:00:00-05:00"|-50 years -05:00:00|t|x1969-12-31 19:00:00-05; 1999-12-31 19:00:00-05|2000-01-01 19:00:00-05|2000-01-01 19:00:00-05|2000-12-31 19:00:00-05|1999-12-31|1999-12-31 19:00:00|0044-03-15 00:00:00-04:56:02 BC|NULL|1999-12-31 00:00:00-05|1999-12-31 19:00:00-05|19|-5|1999-12-31 19:00:00-05|19 EST -05|"1999-12-31T19:00:00-05:00"|-20 years -05:00:00|NULL|x1999-12-31 19:00:00-05]
select json_agg(tz order by i) from t
--> [["2024-03-10T01:30:00-05:00", "2024-11-03T01:30:00-04:00", null, "1969-12-31T19:00:00-05:00", "1999-12-31T19:00:00-05:00"]]
select * from generate_series(timestamptz '2024-03-09','2024-03-11','1 day')
--> [2024-03-09 00:00:00-05; 2024-03-10 00:00:00-05; 2024-03-11 00:00:00-04]
select to_char(timestamp '0044-03-15 BC','YYYY-MM-DD Month day DDD D ID IW IYYY WW W Q J CC AM bc HH12 FMDDth YY RM SSSS')
--> [0044-03-15 March     friday    074 6 5 11 0044 11 3 1 1705428 -01 AM bc 12 15th 44 III  0]
select to_char(interval '-1 day 01:02:03.5','DD HH24:MI:SS')
--> [-1 01:02:03]
select to_char(interval '-1 day -01:02:03.5','YYYY MM DD HH HH24:MI:SS')
--> [0000 00 -1 -01 -01:-02:-03]
select coalesce(n/30000,0), case when i>1 then n/30000 end x, n/30000 y from t order by y desc, i limit 4
--> [0|NULL|NULL; 0.000078166666666666666667|0.000078166666666666666667|0.000078166666666666666667; 0.000033333333333333333333|NULL|0.000033333333333333333333; 0.000033333333333333333333|0.000033333333333333333333|0.000033333333333333333333]
select i, unnest(a), generate_series(1,2) from t order by 1,2,3
--> [1|1|1; 1|2|2; 1|3|NULL; 2|NULL|1; 2|NULL|2; 3|NULL|1; 3|NULL|2; 7|1|2; 7|3|1; NULL|4|1; NULL|NULL|2]
select i, x from t, unnest(a) x where x>1 and exists (select 1 from unnest(a) y where y>x) order by 1,2
--> [1|2]
select i, (select sum(x) from unnest(a) x), e.* from t, jsonb_each(case when jsonb_typeof(j)='object' then j end) e order by 1,3
--> [1|6|a|1; 1|6|b|[1, 2, {"c": "x"}]; 7|4|a|null]
select i, sum(x) over (order by x,i) from t, unnest(a) x order by 1,2
--> [1|1; 1|4; 1|7; 7|2; 7|10; NULL|14; NULL|14]
select j='{"a":1.0,"b":[1,2.00,{"c":"x"}]}', to_jsonb(n::text)=to_jsonb(1.0::text), to_jsonb(n*10)='10' from t order by i
--> [t|t|t; f|f|t; NULL|f|f; f|f|f; f|NULL|NULL]
set time zone 'UTC'
select sum(f*2+f*f), avg(f/2) from t where f<100
--> [19.5|0.6666666666666666]
select ((((((f*2+1)*f+2)*f+3)*f+4)*f+5)*f+6)*f/3 from t order by i
--> [36.5625; -0.7083333333333334; NULL; 2001; 6.6666666670000005e+69]
select upper(upper(upper(upper(upper(substring(substring(substring(s,i),1,i),1,9)))))) from t order by i
--> [A; EL; ; ; NULL]
select (select max(f) from t u where u.i<=t.i)*2, f*(select 3.0::float8), upper((select s from t u where u.i=t.i)) from t order by i
--> [3|4.5|ABC; 3|-1.5|HELLO WORLD; 3|NULL|; 6|9|ÜNÏ ß; NULL|30000000000|NULL]
select i, (select t.f*t.f*u.f*(select t.f+1) from t u where u.i=1) from t order by i
--> [1|8.4375; 2|0.1875; 3|NULL; 7|54; NULL|1.50000000015e+30]
select sum(f)*2/sum(i), (sum(f) over ())*2 from t group by f order by f
--> [-0.5|20000000008; 3|20000000008; 0.8571428571428571|20000000008; NULL|20000000008; NULL|20000000008]
select (select count(*) from t u where u.i=t.i+1), (select avg(d) from t u where u.g=t.g), (select sum(n) from t u where u.i>t.i), (select coalesce(sum(d),0)+count(*) from t u where u.i=t.i*5) from t order by i
--> [1|-0.37500000000000000000|3.344|0; 1|-0.37500000000000000000|2.344|0; 0|0.07000000000000000000|-0.001|0; 0|0.07000000000000000000|NULL|0; 0|NULL|NULL|0]
select i, (select s from t u where u.g=t.g order by i desc limit 1), (select json_build_object('a',max(u.i)) from t u where u.i=t.i+1), (select concat_ws(',',count(*),t.i) from t u where u.i=t.i+1) from t order by i
--> [1|Hello World|{"a" : 2}|1,1; 2|Hello World|{"a" : 3}|1,2; 3|ünï ß|{"a" : null}|0,3; 7|ünï ß|{"a" : null}|0,7; NULL|NULL|{"a" : null}|0]
select t.i, x.* from t left join (select i, 1 one, concat_ws('-','k',s) k, coalesce(n,0) z from t where i=1) x on x.i=t.i order by 1
--> [1|1|1|k-abc|1.0; 2|NULL|NULL|NULL|NULL; 3|NULL|NULL|NULL|NULL; 7|NULL|NULL|NULL|NULL; NULL|NULL|NULL|NULL|NULL]
select i from t where exists (select 1 from t u where u.n=t.n and u.i<>t.i) order by 1
--> [1; 2]
select i from t where i not in (select b from t) order by 1
--> []
select i from t where d > (select avg(d)/100 from t) order by 1
--> [1; NULL]
select i from t where b = 10.0 or d = 0.070 or f = 1.5 or i = 3000000000 order by 1
--> [1; 7]
select i from t where dt < ts or dt = '2024-02-29 00:00'::timestamp order by 1
--> [1; 3; 7]
select i, n between 1 and d, n is distinct from 1, iv > '1 day', iv = '1 day 12:00', c in ('ab ', 'x'), s < 'a' from t order by 1
--> [1|t|f|t|f|t|f; 2|f|f|f|f|f|t; 3|NULL|t|NULL|NULL|f|t; 7|f|t|t|t|f|f; NULL|NULL|t|t|f|NULL|NULL]
select iv, count(*) from (values (interval '1 day'),('24 hours'),('1 mon -1 day'),('29 days')) v(iv) group by 1 order by 2, extract(epoch from iv) limit 0
--> []
select count(distinct iv), count(distinct f) from (values (interval '1 day',0::float8),('24 hours','-0'),('1 mon -1 day','NaN'),('29 days','NaN')) v(iv,f)
--> [2|2]
select iv from (values (interval '1 mon -1 day'),('29 days 1 hour'),('-1 hour'),('1 day -26 hours'),('28 days 23 hours')) v(iv) order by 1
--> [1 day -26:00:00; -01:00:00; 28 days 23:00:00; 1 mon -1 days; 29 days 01:00:00]
select a.iv < b.iv, a.iv = b.iv from (values (interval '1 mon -1 hour'),('-1 day 1 hour')) a(iv), (values (interval '29 days 23 hours'),('-23 hours')) b(iv) order by extract(epoch from a.iv), extract(epoch from b.iv)
--> [f|t; t|f; f|f; f|t]
select u from (values ('ffffffff-0000-4000-8000-00000000000a'::uuid),('00000000-0000-4000-8000-00000000000a'),('80000000-0000-4000-8000-00000000000a')) v(u) order by 1
--> [00000000-0000-4000-8000-00000000000a; 80000000-0000-4000-8000-00000000000a; ffffffff-0000-4000-8000-00000000000a]
select x from (values (1.5),(2),(2.25),(null),(3.000),(1e3)) v(x) order by 1 desc
--> [NULL; 1000; 3.000; 2.25; 2; 1.5]
select sum(x), avg(x) from (values (0.1::real),(0.2),(0.3),(16777216)) v(x)
--> [1.6777216e+07|4194304.150000004]
select stddev(x), var_pop(x) from (values ('Infinity'::float8),(1)) v(x)
--> [NaN|NaN]
select count(*) filter (where n>1), sum(n) filter (where i=2), avg(d) filter (where i<3) from t group by g order by g
--> [0|1.00|-0.37500000000000000000; 1|NULL|NULL; 0|NULL|NULL]
select g, sum(d)/sum(sum(d)) over (), round(100.0*count(*)/sum(count(*)) over (),1), rank() over (order by avg(n) desc) from t group by g order by g
--> [x|-0.00755134917438582360|40.0|3; y|0.00070479258960934354|40.0|2; NULL|1.0068465565847765|20.0|1]
select g, count(*) from t group by grouping sets ((g),(g),()) order by 1,2
--> [x|2; x|2; y|2; y|2; NULL|1; NULL|1; NULL|5]
select count(*) from t where false group by grouping sets ((),())
--> [0; 0]
select 1 from t having false
--> []
(select i from t order by i limit 2) union all (select b from t order by b limit 1) order by 1
--> [-7; 1; 2]
select * from (select i, row_number() over (partition by g order by i) r from t) x where r=1 order by 1
--> [1|1; 3|1; NULL|1]
select i, sum(n) over (order by i rows between i preceding and current row) from t order by 1
--> [ERROR 42P10]
select i, count(*) over (order by i rows between 2 following and 1 following), sum(d) over (order by b range between 5 preceding and 5 following), min(s) over (order by ts range interval '30 years' preceding) from t order by 1
--> [1|0|1.50|Hello World; 2|0|-2.25|Hello World; 3|0|NULL|; 7|0|0.07|Hello World; NULL|0|100.00|NULL]
select i, sum(i) over (order by i range between 3000000000 preceding and 2147483647 following) from t order by 1
--> [1|13; 2|13; 3|13; 7|13; NULL|NULL]
select i, lag(s,1,'-') over (order by i), last_value(n) over (order by i), cume_dist() over (order by g), stddev(i) over (order by i), json_agg(i) over (order by i) from t order by 1
--> [1|-|1.0|0.4|NULL|[1]; 2|abc|1.00|0.4|0.70710678118654752440|[1, 2]; 3|Hello World|2.345|0.8|1.00000000000000000000|[1, 2, 3]; 7||-0.001|0.8|2.6299556396765833|[1, 2, 3, 7]; NULL|ünï ß|NULL|1|2.6299556396765833|[1, 2, 3, 7, null]]
select s::int from t where i=1
--> [ERROR 22P02]
select f::int, f::real, d::int2, i::bool, i::text::int, (d*1000)::int2 from t where i<3 order by i
--> [ERROR 42702]
select d::numeric(3,2) from t
--> [ERROR 22003]
select i/(i-1) from t
--> [ERROR 22012]
select i*2147483647 from t
--> [ERROR 22003]
select case when s ~ '^\d+$' then s::int end, case when i>5 then 10/(i-1)+10/(i-1) end from t order by i
--> [NULL|NULL; NULL|NULL; NULL|NULL; NULL|2; NULL|NULL]
select i from t where i<>1 and 10/(i-1)>2 order by i
--> [2; 3]
select 'it''s; -- /* "x" $1 {0} \', E'\u00a0', s||'''' from t where i=1
--> [it's; -- /* "x" $1 {0} \| |abc']
with a as materialized (select * from t), b as (select * from a where i>1) select (select count(*) from b), (select sum(n) from b), (with c as materialized (select t.i+1 z) select z from c) from t order by i
--> [3|3.344|2; 3|3.344|3; 3|3.344|4; 3|3.344|8; 3|3.344|NULL]
select min(c), max(c)||'|', string_agg(c,'|' order by i), array_agg(c order by i) from t
--> [    |é||ab|abcd||é|{"ab  ",abcd,"    ","é   ",NULL}]
select ts::timestamp(0), tz::date+1, dt::text, iv::text, (ts-dt)::time from t order by i
--> [2024-03-10 01:30:01|2024-03-11|2024-01-31|1 mon 2 days 03:00:00|01:30:00.5; 2000-01-01 00:00:00|2024-11-04|2023-12-31|-1 days +01:02:03.5|23:59:59.999; NULL|NULL|2024-02-29|NULL|NULL; 2020-12-31 12:00:00|1970-01-02|1900-01-01|36:00:00|12:00:00; 0044-03-15 00:00:00 BC|2000-01-02|NULL|1 year|NULL]
