-- Copies that 72a5b8e let a role make with only SELECT, and that share the generators of their sources.
CREATE USER reader PASSWORD 'secret';
CREATE TABLE orders (id smallserial, quantity int);
INSERT INTO orders (quantity) VALUES (1);
GRANT SELECT ON orders TO reader;
GRANT CREATE ON SCHEMA public TO reader;
\setenv PGPASSWORD secret
\connect wharf reader
CREATE TABLE copied (LIKE orders INCLUDING DEFAULTS);
CREATE TABLE staged (LIKE orders INCLUDING DEFAULTS);
INSERT INTO copied (quantity) VALUES (2);
