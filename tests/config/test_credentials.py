import tomllib

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from skyledger.cli.main import main
from skyledger.config.campaign import load_campaign
from skyledger.config.credentials import find_credential, list_document_credentials
from skyledger.plan.survey import load_survey
from skyledger.system.errors import InputError

SECRET = "Zx9fake0fake1fake2"
CAMPAIGN = """name = "case"
camera.detector_size_deg = [0.1, 0.1]
exposures.path = "visits.parquet"
pipeline.image = { command = ["true"], outputs = ["image"] }
pipeline.patch = { command = ["true"], inputs = ["image"], outputs = ["catalog"] }
"""


@pytest.mark.parametrize(
    "text",
    [
        "https://user:SECRET@archive.invalid/a.fits",
        "https://SECRET@archive.invalid/a.fits",
        "postgresql://:SECRET@archive.invalid/raw",
        "s3://id:SECRET/x@raw/a.fits",
        "s3://raw/a.fits?X-Amz-Expires=60&X-Amz-Signature=SECRET",
        "https://archive.invalid/a?sv=2024&amp;sig=SECRET",
        "https://archive.invalid/a?sig=%2Fa%2FSECRET",
        "https://me%40b.invalid:12%2FSECRET@archive.invalid/a",
        "ftp://me%40b.invalid:SECRET@archive.invalid/a",
        "https://archive.invalid/a?ACCESS_TOKEN=SECRET",
        "https://archive.invalid/a#access_token=SECRET",
        "https://archive.invalid/a?apiKey=SECRET",
        "https://archive.invalid/a?key=SECRET",
        "root://archive.invalid//a?authz=SECRET",
        "https://archive.invalid/?url=https%3A%2F%2Fb.invalid%2F%3Ftoken%3DSECRET",
        "host=archive.invalid password=SECRET",
        "Bearer SECRET",
        "host = archive.invalid password = SECRET",
        "X-Api-Key: SECRET",
        '{"password": "SECRET"}',
    ],
)
def test_credential_in_text_is_described_without_its_value(text):
    assert SECRET not in find_credential(text.replace("SECRET", SECRET))


@pytest.mark.parametrize(
    "line",
    [
        'archive.token = "SECRET"',
        'aws_secret_access_key = "/SECRET/x"',
        'servers = [{ apiKey = "SECRET" }]',
        "password = 123456",
        'token_lyra = "SECRET"',
        'archive_pass = "SECRET"',
        'headers = [["X-Api-Key", "SECRET"]]',
        'mask_db_password = "SECRET"',
        'mask_service_token = "SECRET"',
        'env = [{ name = "API_TOKEN", value = "SECRET" }]',
        'auth = ["user", "SECRET"]',
        'credentials = { archive = "SECRET" }',
        'api_keys = ["SECRET"]',
        'command = ["fetch", "--password", "SECRET"]',
        'command = ["fetch", "--api-key=SECRET"]',
        'command = ["env", "PGPASSWORD=SECRET", "psql"]',
        'command = ["curl", "-u", "user:SECRET"]',
        'command = ["curl", "-H", "Authorization: Basic SECRET"]',
        'command = ["sh", "-c", "curl -H \'X-Api-Key: SECRET\'"]',
        'prefixes."https://user:SECRET@archive.invalid/" = ["lyra"]',
    ],
)
def test_credential_in_a_campaign_file_is_described_without_its_value(line):
    descriptions = list(list_document_credentials(tomllib.loads(line.replace("SECRET", SECRET))))
    assert descriptions and SECRET not in str(descriptions)


@pytest.mark.parametrize(
    "line",
    [
        "max_tokens = 512",
        'columns = ["token", "ra"]',
        'second_pass_md5 = "0123456789abcdef0123"',
        'command = ["python", "-c", "token = input()"]',
        'sort_key = "mjd"',
        'key = "0123456789abcdef0123"',
        'pad_token = "x"',
        'tokens = ["g", "r"]',
        "use_token = true",
        'on_missing_credentials = "skip"',
        'pass = "second"',
        'auth = "kerberos"',
        'signature = "fringe"',
        'token_file = "token"',
        'password_env = "ARCHIVE_PASSWORD"',
        'credentials = "/etc/archive/credentials"',
        'url = "https://archive.invalid:8443/get?ID=ivo://a/b&key=raw/1.fits&pass=2&sig=1.5&email=a@b.invalid"',
        'url = "https://archive.invalid:8443/raw/a@2x.fits"',
        'url = "s3://embargo@raw/a.fits"',
        'command = ["fetch", "--token-file", "token", "--no-password", "a.fits", "--sig=12.5"]',
        'command = ["sh", "-c", "curl -H \\"Authorization: Bearer $TOKEN\\" a.invalid/?token=$TOKEN"]',
        'command = ["docker", "run", "-u", "1000:1000"]',
    ],
)
def test_ordinary_value_is_accepted(line):
    assert list(list_document_credentials(tomllib.loads(line))) == []


URL = f"https://archive.invalid/a?token={SECRET}"


@pytest.mark.parametrize("values", [["a", URL], [None, URL.encode()], [[], [URL]], [None, {"token": SECRET}]])
def test_credential_is_refused_only_in_a_stored_column(tmp_path, values):
    def load_rows(line):
        (tmp_path / "campaign.toml").write_text(CAMPAIGN + line)
        config = load_campaign(tmp_path / "campaign.toml")
        return load_survey(config.exposures, config.camera, config.shares).rows

    pq.write_table(
        pa.table({"id": [1, 2], "ra": [10, 11], "dec": [5, 5], "url": values}), tmp_path / "visits.parquet"
    )
    with pytest.raises(InputError, match=r"row 2: column 'url'.*environment variables") as stored:
        load_rows("")
    with pytest.raises(InputError) as unmatched:
        load_rows('exposures.readable_at = { column = "url", values = { a = ["lyra"] } }')
    assert SECRET not in f"{stored.value} {unmatched.value}"
    assert load_rows('exposures.keep_columns = ["id"]').names == ("id",)


@pytest.mark.parametrize("command", [["plan"], ["submit"], ["run", "--output=out"], ["pipeline", "update"]])
def test_commands_refuse_a_credential(tmp_path, monkeypatch, capsys, command):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "campaign.toml").write_text(CAMPAIGN + f'pipeline.parameters.token = "{SECRET}"')
    with pytest.raises(SystemExit) as raised:
        main([*command, "campaign.toml"])
    output = "".join(capsys.readouterr())
    assert (raised.value.code, "pipeline.parameters.token" in output, SECRET in output) == (2, True, False)
