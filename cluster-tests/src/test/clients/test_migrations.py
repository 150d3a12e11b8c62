"""Schema migrations of Alembic and Django against the server that the PG* environment variables name."""

import os
import unittest

import django
import sqlalchemy as sa
from alembic.migration import MigrationContext
from alembic.operations import Operations
from django import conf
from django.core.management import call_command


class MigrationTest(unittest.TestCase):
    def test_alembic_adds_defaults_checks_and_identities_to_existing_rows(self):
        engine = sa.create_engine("postgresql+psycopg://")
        self.addCleanup(engine.dispose)
        with engine.begin() as connection:
            operations = Operations(MigrationContext.configure(connection))
            table = operations.create_table("crates", sa.Column("weight", sa.Integer))
            operations.bulk_insert(table, [{"weight": 1}, {"weight": 2}])
            operations.add_column("crates", sa.Column("id", sa.Integer, sa.Identity(start=10)))
            operations.add_column("crates", sa.Column("created", sa.DateTime, server_default=sa.func.now()))
            operations.create_check_constraint("positive_weight", "crates", "weight > 0")
        with engine.connect() as connection:
            self.assertEqual(connection.exec_driver_sql("SELECT sum(id), count(created) FROM crates").one(), (21, 2))
            self.assertEqual(sa.inspect(connection).get_columns("crates")[1]["identity"]["start"], 10)
            with self.assertRaises(sa.exc.IntegrityError):
                connection.exec_driver_sql("INSERT INTO crates VALUES (0)")

    def test_alembic_creates_and_reflects_enums_foreign_keys_and_computed_columns(self):
        engine = sa.create_engine("postgresql+psycopg://")
        self.addCleanup(engine.dispose)
        with engine.begin() as connection:
            operations = Operations(MigrationContext.configure(connection))
            stage = sa.Enum("open", "closed", name="ticket_stage")
            table = operations.create_table(
                "tickets",
                sa.Column("id", sa.Integer, primary_key=True),
                sa.Column("stage", stage, server_default="open"),
                sa.Column("parent_id", sa.Integer, sa.ForeignKey("tickets.id", ondelete="CASCADE")),
                sa.Column("is_root", sa.Boolean, sa.Computed("parent_id IS NULL", persisted=True)),
            )
            operations.bulk_insert(table, [{"stage": "closed"}, {"stage": "open"}])
            self.assertEqual(connection.scalars(sa.select(table.c.stage).order_by("stage")).all(), ["open", "closed"])
            inspector = sa.inspect(connection)
            columns = inspector.get_columns("tickets")
            self.assertEqual(columns[1]["type"].enums, ["open", "closed"])
            self.assertTrue(columns[3]["computed"]["persisted"])
            self.assertEqual(inspector.get_foreign_keys("tickets")[0]["options"], {"ondelete": "CASCADE"})
            operations.drop_table("tickets")
            stage.drop(connection)

    def test_django_migrates_its_applications(self):
        conf.settings.configure(
            DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"]}},
            INSTALLED_APPS=[f"django.contrib.{name}" for name in ("admin", "auth", "contenttypes", "flatpages", "redirects", "sessions", "sites")],
            SITE_ID=5,
        )
        django.setup()
        from django.contrib.auth.models import Group, User
        from django.contrib.sites.models import Site

        # It inserts the site SITE_ID, and then calls setval.
        call_command("migrate", verbosity=0)
        self.assertEqual(Site.objects.create(domain="wharf.example").id, 6)
        user = User.objects.create(username="maria")
        user.groups.add(Group.objects.create(name="analysts"))
        with self.assertRaises(django.db.IntegrityError):
            user.groups.add(999)
        user.delete()
        call_command("flush", interactive=False, verbosity=0)
        for application in ("sites", "contenttypes"):
            call_command("migrate", application, "zero", verbosity=0)


if __name__ == "__main__":
    unittest.main()
