-- So many rows are stored in a data file.
CREATE TABLE extremes (amount numeric, amounts numeric[]);
INSERT INTO extremes
SELECT n, ARRAY[n, NULL] FROM generate_series(1, 10000), (VALUES (-999999999999999999.99999999999999999999::numeric), (1), (NULL)) v (n);
