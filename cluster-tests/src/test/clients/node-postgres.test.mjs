// Tests node-postgres against the server that the PG* environment variables name.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import pg from 'pg';

const pool = new pg.Pool({ max: 4, statement_timeout: 60_000, idle_in_transaction_session_timeout: 60_000 });

before(() => pool.query('CREATE TABLE scans (id int PRIMARY KEY, note text, at timestamptz, details jsonb, codes int[], photo bytea)'));
after(() => pool.end());

test('parameters round-trip', async () => {
  const expected = { id: 0, note: "é'", at: new Date(1e12 + 1), details: { a: [1] }, codes: [1, null], photo: Buffer.from([0, 255]) };
  const result = await pool.query('INSERT INTO scans VALUES ($1, $2, $3, $4, $5, $6) RETURNING *', Object.values(expected));
  assert.deepEqual(result.rows, [expected]);
});

test('concurrent inserts are visible to a named statement with an array parameter', async () => {
  const ids = Array.from({ length: 20 }, (_, index) => index + 1);
  await Promise.all(ids.map((id) => pool.query('INSERT INTO scans (id) VALUES ($1)', [id])));
  const result = await pool.query({ name: 'find', text: 'SELECT id FROM scans WHERE id = ANY($1) ORDER BY id', values: [ids] });
  assert.deepEqual(result.rows.map((row) => row.id), ids);
});

test('a duplicate key names its constraint and fails the transaction', async (context) => {
  const client = await pool.connect();
  context.after(() => client.release());
  await client.query('BEGIN');
  await assert.rejects(client.query('INSERT INTO scans (id) SELECT unnest($1::int[])', [[100, 100]]), {
    code: '23505',
    schema: 'public',
    table: 'scans',
    constraint: 'scans_pkey',
  });
  assert.equal((await client.query('COMMIT')).command, 'ROLLBACK');
  await assert.rejects(client.query('INSERT INTO scans (id) VALUES ($1)', [null]), { code: '23502', column: 'id' });
  assert.equal((await client.query('DISCARD ALL')).command, 'DISCARD');
});
