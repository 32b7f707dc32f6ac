-- The catalog of PostgreSQL 15, as far as clients read it, over the variables that each request sets.
-- An empty table here is truly empty: Draftmark has no object of that kind. Any other relation is an error.

CREATE VIEW user_relations AS SELECT unnest(getvariable('relations'), max_depth := 2);
CREATE MACRO lookup_oid(items, key) AS items[list_position(list_transform(items, lambda item__: item__.oid), key)];
CREATE MACRO lookup_name(items, key) AS items[list_position(list_transform(items, lambda item__: item__.name), key)];
CREATE VIEW user_tables AS SELECT * FROM user_relations WHERE is_view IS NULL;
CREATE VIEW user_views AS SELECT *, lookup_view_definition(oid) AS definition FROM user_relations WHERE is_view;
CREATE VIEW user_columns AS
SELECT r.oid AS relation_oid, r.name AS relation_name, unnest(r.columns, max_depth := 2) FROM user_relations r;

CREATE TABLE pg_auth_members (roleid BIGINT, member BIGINT, grantor BIGINT, admin_option BOOLEAN);
CREATE TABLE pg_constraint (
  oid BIGINT, conname TEXT, connamespace BIGINT, contype TEXT, condeferrable BOOLEAN, condeferred BOOLEAN,
  convalidated BOOLEAN, conrelid BIGINT, contypid BIGINT, conindid BIGINT, conparentid BIGINT, confrelid BIGINT,
  confupdtype TEXT, confdeltype TEXT, confmatchtype TEXT, conislocal BOOLEAN, coninhcount INTEGER,
  connoinherit BOOLEAN, conkey SMALLINT[], confkey SMALLINT[], conbin TEXT);
CREATE TABLE pg_description (objoid BIGINT, classoid BIGINT, objsubid INTEGER, description TEXT);
CREATE TABLE pg_shdescription (objoid BIGINT, classoid BIGINT, description TEXT);
CREATE TABLE pg_enum (oid BIGINT, enumtypid BIGINT, enumsortorder REAL, enumlabel TEXT);
CREATE TABLE pg_extension (
  oid BIGINT, extname TEXT, extowner BIGINT, extnamespace BIGINT, extrelocatable BOOLEAN, extversion TEXT);
CREATE TABLE pg_foreign_server (oid BIGINT, srvname TEXT, srvowner BIGINT, srvfdw BIGINT, srvoptions TEXT[]);
CREATE TABLE pg_foreign_table (ftrelid BIGINT, ftserver BIGINT, ftoptions TEXT[]);
CREATE TABLE pg_index (
  indexrelid BIGINT, indrelid BIGINT, indnatts SMALLINT, indnkeyatts SMALLINT, indisunique BOOLEAN,
  indnullsnotdistinct BOOLEAN, indisprimary BOOLEAN, indisexclusion BOOLEAN, indimmediate BOOLEAN,
  indisclustered BOOLEAN, indisvalid BOOLEAN, indcheckxmin BOOLEAN, indisready BOOLEAN, indislive BOOLEAN,
  indisreplident BOOLEAN, indkey SMALLINT[], indcollation BIGINT[], indclass BIGINT[], indoption SMALLINT[],
  indexprs TEXT, indpred TEXT);
CREATE TABLE pg_indexes (schemaname TEXT, tablename TEXT, indexname TEXT, tablespace TEXT, indexdef TEXT);
CREATE TABLE pg_inherits (inhrelid BIGINT, inhparent BIGINT, inhseqno INTEGER, inhdetachpending BOOLEAN);
CREATE TABLE pg_matviews (
  schemaname TEXT, matviewname TEXT, matviewowner TEXT, tablespace TEXT, hasindexes BOOLEAN, ispopulated BOOLEAN,
  definition TEXT);
CREATE TABLE pg_opclass (
  oid BIGINT, opcmethod BIGINT, opcname TEXT, opcnamespace BIGINT, opcowner BIGINT, opcfamily BIGINT,
  opcintype BIGINT, opcdefault BOOLEAN, opckeytype BIGINT);
CREATE TABLE pg_partitioned_table (partrelid BIGINT, partstrat TEXT, partnatts SMALLINT, partattrs SMALLINT[]);
CREATE TABLE pg_policy (
  oid BIGINT, polname TEXT, polrelid BIGINT, polcmd TEXT, polpermissive BOOLEAN, polroles BIGINT[], polqual TEXT,
  polwithcheck TEXT);
CREATE TABLE pg_proc (oid BIGINT, proname TEXT, pronamespace BIGINT, proowner BIGINT, prokind TEXT, prorettype BIGINT);
CREATE TABLE pg_publication (oid BIGINT, pubname TEXT, pubowner BIGINT, puballtables BOOLEAN);
CREATE TABLE pg_publication_namespace (oid BIGINT, pnpubid BIGINT, pnnspid BIGINT);
CREATE TABLE pg_publication_rel (oid BIGINT, prpubid BIGINT, prrelid BIGINT, prqual TEXT, prattrs SMALLINT[]);
CREATE TABLE pg_range (rngtypid BIGINT, rngsubtype BIGINT, rngmultitypid BIGINT, rngcollation BIGINT);
CREATE TABLE pg_sequence (
  seqrelid BIGINT, seqtypid BIGINT, seqstart BIGINT, seqincrement BIGINT, seqmax BIGINT, seqmin BIGINT,
  seqcache BIGINT, seqcycle BOOLEAN);
CREATE TABLE pg_statistic_ext (
  oid BIGINT, stxrelid BIGINT, stxname TEXT, stxnamespace BIGINT, stxowner BIGINT, stxstattarget INTEGER,
  stxkeys SMALLINT[], stxkind TEXT[]);
CREATE TABLE pg_trigger (
  oid BIGINT, tgrelid BIGINT, tgparentid BIGINT, tgname TEXT, tgfoid BIGINT, tgtype SMALLINT, tgenabled TEXT,
  tgisinternal BOOLEAN, tgconstraint BIGINT);

CREATE TABLE pg_namespace AS
SELECT oid::BIGINT AS oid, nspname, 10::BIGINT AS nspowner, NULL::TEXT[] AS nspacl
FROM (VALUES (11, 'pg_catalog'), (2200, 'public'), (13000, 'information_schema')) t(oid, nspname);
CREATE TABLE pg_am AS SELECT 2::BIGINT AS oid, 'draftmark' AS amname, 't' AS amtype;
CREATE TABLE pg_tablespace AS SELECT 1663::BIGINT AS oid, 'pg_default' AS spcname, 10::BIGINT AS spcowner;
CREATE TABLE pg_collation AS
SELECT 100::BIGINT AS oid, 'default' AS collname, 11::BIGINT AS collnamespace, 10::BIGINT AS collowner,
  'd' AS collprovider, true AS collisdeterministic, -1 AS collencoding, 'C' AS collcollate, 'C' AS collctype;
CREATE TABLE pg_type AS
SELECT oid, name AS typname, 11::BIGINT AS typnamespace, 10::BIGINT AS typowner, size AS typlen,
  size BETWEEN 1 AND 8 AS typbyval, 'b' AS typtype, category AS typcategory, true AS typisdefined, ',' AS typdelim,
  0::BIGINT AS typrelid, element AS typelem, array_oid AS typarray,
  prefix || 'in' AS typinput, prefix || 'out' AS typoutput, prefix || 'recv' AS typreceive, prefix || 'send' AS typsend,
  if(size < 0, 'x', 'p') AS typstorage, false AS typnotnull, 0::BIGINT AS typbasetype, -1 AS typtypmod, 0 AS typndims,
  if(category = 'S', 100, 0)::BIGINT AS typcollation, NULL::TEXT AS typdefault, NULL::TEXT[] AS typacl
FROM (
  SELECT *, CASE WHEN element <> 0 THEN 'array_'
    WHEN category IN ('D', 'T') OR name IN ('numeric', 'json', 'uuid') THEN name || '_' ELSE name END AS prefix
  FROM (SELECT unnest(getvariable('types'), max_depth := 2)));

CREATE VIEW pg_class AS
SELECT oid, name AS relname, 2200::BIGINT AS relnamespace, 0::BIGINT AS reltype, 0::BIGINT AS reloftype,
  10::BIGINT AS relowner, 2::BIGINT AS relam, oid AS relfilenode, 0::BIGINT AS reltablespace, 0 AS relpages,
  -1::REAL AS reltuples, 0::BIGINT AS reltoastrelid, false AS relhasindex, false AS relisshared,
  'p' AS relpersistence, if(is_view, 'v', 'r') AS relkind,
  len(columns)::SMALLINT AS relnatts, 0::SMALLINT AS relchecks,
  false AS relhasrules, false AS relhastriggers, false AS relhassubclass, false AS relrowsecurity,
  false AS relforcerowsecurity, true AS relispopulated, 'd' AS relreplident, false AS relispartition,
  NULL::TEXT[] AS relacl, NULL::TEXT[] AS reloptions, NULL::TEXT AS relpartbound, 1259::BIGINT AS tableoid
FROM user_relations;
CREATE VIEW pg_attrdef AS
SELECT relation_oid * 4096 + number AS oid, relation_oid AS adrelid, number AS adnum, expression AS adbin
FROM user_columns WHERE expression IS NOT NULL;
CREATE VIEW pg_attribute AS
SELECT relation_oid AS attrelid, name AS attname, type AS atttypid, -1 AS attstattarget,
  lookup_oid(getvariable('types'), type).size AS attlen, number AS attnum, 0 AS attndims, modifier AS atttypmod,
  if(type = 25, 'x', 'p') AS attstorage, '' AS attcompression, not_null AS attnotnull,
  expression IS NOT NULL AS atthasdef, false AS atthasmissing, '' AS attidentity,
  if(expression IS NULL, '', 's') AS attgenerated, false AS attisdropped, true AS attislocal,
  0 AS attinhcount, if(type = 25, 100, 0)::BIGINT AS attcollation, NULL::TEXT[] AS attacl,
  NULL::TEXT[] AS attoptions, NULL::TEXT[] AS attfdwoptions
FROM user_columns;
CREATE VIEW pg_tables AS
SELECT 'public' AS schemaname, name AS tablename, 'draftmark' AS tableowner, NULL::TEXT AS tablespace,
  false AS hasindexes, false AS hasrules, false AS hastriggers, false AS rowsecurity
FROM user_tables;
CREATE VIEW pg_views AS
SELECT 'public' AS schemaname, name AS viewname, 'draftmark' AS viewowner, definition FROM user_views;
-- A view's rule has the OID of the view, and depends on the relations that it reads.
CREATE VIEW pg_rewrite AS
SELECT oid, '_RETURN' AS rulename, oid AS ev_class, '1' AS ev_type, 'O' AS ev_enabled FROM user_views;
CREATE VIEW pg_depend AS
SELECT 2618::BIGINT AS classid, oid AS objid, 0 AS objsubid, 1259::BIGINT AS refclassid, refobjid, 0 AS refobjsubid,
  if(refobjid = oid, 'i', 'n') AS deptype
FROM (SELECT oid, unnest(list_append(input_oids, oid)) AS refobjid FROM user_views);
CREATE VIEW pg_stat_user_tables AS
SELECT oid AS relid, 'public' AS schemaname, name AS relname, NULL::BIGINT AS n_live_tup FROM user_tables;
CREATE VIEW pg_database AS
SELECT 5::BIGINT AS oid, getvariable('session').datname AS datname, 10::BIGINT AS datdba, 6 AS encoding,
  'c' AS datlocprovider, false AS datistemplate, true AS datallowconn, -1 AS datconnlimit,
  1663::BIGINT AS dattablespace, 'C' AS datcollate, 'C' AS datctype, NULL::TEXT AS daticulocale,
  NULL::TEXT[] AS datacl;
-- A session sees its own user and the owner of the tables.
CREATE VIEW pg_roles AS
SELECT DISTINCT if(rolname = 'draftmark', 10, 16383)::BIGINT AS oid, rolname, rolsuper, true AS rolinherit,
  rolsuper AS rolcreaterole, false AS rolcreatedb, true AS rolcanlogin, false AS rolreplication, -1 AS rolconnlimit,
  NULL::TIMESTAMPTZ AS rolvaliduntil, false AS rolbypassrls
FROM (VALUES ('draftmark', true), (getvariable('session').usename, getvariable('session').role = 'admin'))
  t(rolname, rolsuper);
CREATE VIEW pg_user AS
SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper FROM pg_roles;
CREATE VIEW pg_settings AS SELECT unnest(getvariable('settings'), max_depth := 2);
CREATE VIEW pg_stat_activity AS
SELECT datname, pid, usename, if(active, 'active', 'idle') AS state
FROM (SELECT unnest(getvariable('sessions'), max_depth := 2));
CREATE VIEW pg_timezone_names AS SELECT name, abbrev, utc_offset, is_dst FROM pg_timezone_names();

-- Translation adds the prefix pg__ to each function defined here. No macro has a subquery, in which a column of
-- the caller could be captured by an inner table.
CREATE MACRO pg__parse_ident(value) AS list_transform(
  regexp_extract_all(value, '"(?:[^"]|"")*"|[^.\s]+'),
  lambda part__: if(part__ ^@ '"', replace(part__[2:-2], '""', '"'), lower(part__)));
SET VARIABLE reserved_words = (SELECT list(keyword_name) FROM duckdb_keywords() WHERE keyword_category = 'reserved');
CREATE MACRO pg__quote_ident(value) AS if(
  regexp_full_match(value, '[a-z_][a-z0-9_]*') AND NOT list_contains(getvariable('reserved_words'), value),
  value, '"' || replace(value, '"', '""') || '"');
CREATE MACRO pg__quote_literal(value) AS '''' || replace(value::TEXT, '''', '''''') || '''';
CREATE MACRO require_match(result, value, kind) AS
  if(result IS NULL AND value IS NOT NULL, error(kind || ' "' || value::TEXT || '" does not exist'), result);

SET VARIABLE namespaces = (SELECT list({'oid': oid, 'name': nspname}) FROM pg_namespace);
SET VARIABLE catalog_relations = [
  {'oid': 1259, 'name': 'pg_class'}, {'oid': 1247, 'name': 'pg_type'}, {'oid': 1249, 'name': 'pg_attribute'},
  {'oid': 1255, 'name': 'pg_proc'}, {'oid': 1262, 'name': 'pg_database'}, {'oid': 2606, 'name': 'pg_constraint'},
  {'oid': 2615, 'name': 'pg_namespace'}, {'oid': 3079, 'name': 'pg_extension'}, {'oid': 2618, 'name': 'pg_rewrite'}];
CREATE MACRO pg__to_regclass(value) AS CASE
  WHEN coalesce(pg__parse_ident(value)[-2], 'public') IN ('public', 'pg_catalog') THEN coalesce(
    lookup_name(getvariable('relations'), pg__parse_ident(value)[-1]).oid,
    lookup_name(getvariable('catalog_relations'), pg__parse_ident(value)[-1]).oid) END;
CREATE MACRO pg__to_regtype(value) AS coalesce(
  lookup_name(getvariable('types'), pg__parse_ident(value)[-1]).oid,
  list_filter(getvariable('types'), lambda item__: item__.sql_name = lower(value))[1].oid);
CREATE MACRO pg__regclass_oid(value) AS
  require_match(coalesce(try_cast(value AS BIGINT), pg__to_regclass(value::TEXT)), value, 'relation');
CREATE MACRO pg__regclass_name(value) AS coalesce(
  pg__quote_ident(lookup_oid(getvariable('relations'), value).name),
  lookup_oid(getvariable('catalog_relations'), value).name, value::TEXT);
CREATE MACRO pg__regtype_oid(value) AS
  require_match(coalesce(try_cast(value AS BIGINT), pg__to_regtype(value::TEXT)), value, 'type');
CREATE MACRO pg__regtype_name(value) AS coalesce(lookup_oid(getvariable('types'), value).sql_name, value::TEXT);
CREATE MACRO pg__regnamespace_oid(value) AS require_match(
  coalesce(try_cast(value AS BIGINT), lookup_name(getvariable('namespaces'), value::TEXT).oid), value, 'schema');
CREATE MACRO pg__regnamespace_name(value) AS lookup_oid(getvariable('namespaces'), value).name;
CREATE MACRO pg__regproc_oid(value) AS pg__parse_ident(value::TEXT)[-1];
CREATE MACRO pg__regproc_name(value) AS value;
CREATE MACRO pg__format_type(type_oid, modifier) AS pg__regtype_name(type_oid::BIGINT) || if(
  type_oid::BIGINT = 1700 AND modifier::INTEGER >= 4,
  '(' || (modifier::INTEGER - 4) // 65536 || ',' || (modifier::INTEGER - 4) % 65536 || ')', '');

CREATE MACRO lookup_setting(key) AS
  list_filter(getvariable('settings'), lambda item__: lower(item__.name) = lower(key))[1].setting;
CREATE MACRO pg__current_setting(key, missing_ok := false) AS
  require_match(lookup_setting(key), if(missing_ok, NULL, key), 'configuration parameter');
CREATE MACRO pg__set_config(key, value, is_local) AS record_setting(key, value, is_local::BOOLEAN);
CREATE MACRO pg__version() AS 'PostgreSQL ' || pg__current_setting('server_version') || ' (Draftmark)';
CREATE MACRO pg__current_database() AS getvariable('session').datname;
CREATE MACRO pg__current_catalog() AS getvariable('session').datname;
CREATE MACRO pg__current_schema() AS 'public';
CREATE MACRO pg__current_schemas(has_implicit) AS if(has_implicit, ['pg_catalog', 'public'], ['public']);
CREATE MACRO pg__current_user() AS getvariable('session').usename;
CREATE MACRO pg__current_role() AS pg__current_user();
CREATE MACRO pg__session_user() AS pg__current_user();
CREATE MACRO pg__user() AS pg__current_user();
CREATE MACRO pg__pg_backend_pid() AS getvariable('session').pid;
CREATE MACRO pg__pg_cancel_backend(pid) AS record_signal(pid::INTEGER, 'cancel');
CREATE MACRO pg__pg_terminate_backend(pid) AS record_signal(pid::INTEGER, 'terminate');
CREATE MACRO pg__pg_is_in_recovery() AS false;
CREATE MACRO pg__pg_my_temp_schema() AS 0;
CREATE MACRO pg__pg_is_other_temp_schema(schema_oid) AS false;
CREATE MACRO pg__pg_encoding_to_char(encoding) AS 'UTF8';
CREATE MACRO pg__pg_get_userbyid(role_oid) AS if(role_oid = 10, 'draftmark', pg__current_user());
CREATE MACRO pg__pg_table_is_visible(object_oid) AS true;
CREATE MACRO pg__pg_type_is_visible(object_oid) AS true;
CREATE MACRO pg__pg_collation_is_visible(object_oid) AS true;
CREATE MACRO pg__pg_relation_is_publishable(object_oid) AS false;
CREATE MACRO pg__pg_advisory_unlock_all() AS '';
CREATE MACRO pg__pg_get_viewdef(a, b := NULL) AS lookup_view_definition(pg__regclass_oid(a));
CREATE MACRO pg__pg_size_pretty(size_bytes) AS format_bytes(size_bytes::BIGINT);

-- Only the privilege to read is reported. A table without any grant looks like one that does not exist.
CREATE MACRO is_read_privilege(privilege) AS regexp_matches(privilege, '(?i)select|usage|connect');
CREATE MACRO can_read_relation(value) AS coalesce(
  lookup_oid(getvariable('relations'), coalesce(try_cast(value AS BIGINT), pg__to_regclass(value::TEXT))).is_readable,
  try_cast(value AS BIGINT) < 16384, regexp_matches(value::TEXT, '(?i)^"?(pg_|information_schema)'));
CREATE MACRO pg__has_table_privilege(a, p) AS is_read_privilege(p) AND can_read_relation(a), (a, b, p) AS CASE
  WHEN a::TEXT IN ('draftmark', '10') THEN is_read_privilege(p)
  WHEN a::TEXT IN (pg__current_user(), '16383') THEN is_read_privilege(p) AND can_read_relation(b)
  ELSE error('"' || a::TEXT || '" is another user; SHOW USERS lists its grants') END;
CREATE MACRO pg__has_schema_privilege(a, p) AS is_read_privilege(p), (a, b, p) AS is_read_privilege(p);
CREATE MACRO pg__has_database_privilege(a, p) AS is_read_privilege(p), (a, b, p) AS is_read_privilege(p);
CREATE MACRO pg__has_any_column_privilege(a, p) AS pg__has_table_privilege(a, p),
  (a, b, p) AS pg__has_table_privilege(a, b, p);
CREATE MACRO pg__has_column_privilege(a, b, p) AS pg__has_table_privilege(a, p),
  (a, b, c, p) AS pg__has_table_privilege(a, b, p);

-- There are no comments, defaults, constraints, indexes or sequences to describe, and sizes are unknown.
CREATE MACRO pg__obj_description(a, b := NULL) AS NULL::TEXT;
CREATE MACRO pg__shobj_description(a, b) AS NULL::TEXT;
CREATE MACRO pg__col_description(a, b) AS NULL::TEXT;
CREATE MACRO pg__pg_get_expr(a, b, c := NULL) AS a::TEXT;
CREATE MACRO pg__pg_get_constraintdef(a, b := NULL) AS NULL::TEXT;
CREATE MACRO pg__pg_get_indexdef(a, b := NULL, c := NULL) AS NULL::TEXT;
CREATE MACRO pg__pg_get_partkeydef(a) AS NULL::TEXT;
CREATE MACRO pg__pg_get_serial_sequence(a, b) AS NULL::TEXT;
CREATE MACRO pg__pg_get_statisticsobjdef_columns(a) AS NULL::TEXT;
CREATE MACRO pg__pg_table_size(a) AS NULL::BIGINT;
CREATE MACRO pg__pg_relation_size(a) AS NULL::BIGINT;
CREATE MACRO pg__pg_total_relation_size(a) AS NULL::BIGINT;

CREATE MACRO pg__array_lower(items, dimension) AS if(len(items) > 0, 1, NULL);
CREATE MACRO pg__array_upper(items, dimension) AS nullif(len(items), 0);
CREATE MACRO pg__generate_subscripts(items, dimension) AS generate_series(1, len(items));
CREATE MACRO pg___pg_expandarray(items) AS list_transform(items, lambda item__, index__: {'x': item__, 'n': index__});

CREATE VIEW "information_schema.schemata" AS
SELECT pg__current_database() AS catalog_name, nspname AS schema_name, 'draftmark' AS schema_owner FROM pg_namespace;
CREATE VIEW "information_schema.tables" AS
SELECT pg__current_database() AS table_catalog, 'public' AS table_schema, name AS table_name,
  if(is_view, 'VIEW', 'BASE TABLE') AS table_type,
  if(is_view, 'NO', 'YES') AS is_insertable_into, 'NO' AS is_typed
FROM user_relations;
CREATE VIEW "information_schema.columns" AS
SELECT pg__current_database() AS table_catalog, 'public' AS table_schema, relation_name AS table_name,
  name AS column_name, number::INTEGER AS ordinal_position, NULL::TEXT AS column_default,
  if(not_null, 'NO', 'YES') AS is_nullable, pg__regtype_name(type) AS data_type,
  NULL::INTEGER AS character_maximum_length, if(type = 25, 1073741824, NULL) AS character_octet_length,
  CASE type WHEN 21 THEN 16 WHEN 23 THEN 32 WHEN 20 THEN 64 WHEN 700 THEN 24 WHEN 701 THEN 53
    WHEN 1700 THEN (modifier - 4) // 65536 END AS numeric_precision,
  CASE WHEN type IN (20, 21, 23, 700, 701) THEN 2 WHEN type = 1700 THEN 10 END AS numeric_precision_radix,
  CASE WHEN type IN (20, 21, 23) THEN 0 WHEN type = 1700 THEN (modifier - 4) % 65536 END AS numeric_scale,
  CASE WHEN type IN (1114, 1184) THEN 6 WHEN type = 1082 THEN 0 END AS datetime_precision,
  NULL::TEXT AS collation_name, NULL::TEXT AS domain_name,
  pg__current_database() AS udt_catalog, 'pg_catalog' AS udt_schema,
  lookup_oid(getvariable('types'), type).name AS udt_name, 'NO' AS is_identity, NULL::TEXT AS identity_generation,
  if(expression IS NULL, 'NEVER', 'ALWAYS') AS is_generated, expression AS generation_expression, 'NO' AS is_updatable
FROM user_columns;
CREATE VIEW "information_schema.views" AS
SELECT pg__current_database() AS table_catalog, 'public' AS table_schema, name AS table_name,
  definition AS view_definition, 'NONE' AS check_option, 'NO' AS is_updatable, 'NO' AS is_insertable_into
FROM user_views;
CREATE TABLE "information_schema.table_constraints" (
  constraint_catalog TEXT, constraint_schema TEXT, constraint_name TEXT, table_catalog TEXT, table_schema TEXT,
  table_name TEXT, constraint_type TEXT, is_deferrable TEXT, initially_deferred TEXT);
CREATE TABLE "information_schema.key_column_usage" (
  constraint_catalog TEXT, constraint_schema TEXT, constraint_name TEXT, table_catalog TEXT, table_schema TEXT,
  table_name TEXT, column_name TEXT, ordinal_position INTEGER, position_in_unique_constraint INTEGER);
CREATE TABLE "information_schema.constraint_column_usage" (
  table_catalog TEXT, table_schema TEXT, table_name TEXT, column_name TEXT, constraint_catalog TEXT,
  constraint_schema TEXT, constraint_name TEXT);
CREATE TABLE "information_schema.referential_constraints" (
  constraint_catalog TEXT, constraint_schema TEXT, constraint_name TEXT, unique_constraint_catalog TEXT,
  unique_constraint_schema TEXT, unique_constraint_name TEXT, match_option TEXT, update_rule TEXT, delete_rule TEXT);
