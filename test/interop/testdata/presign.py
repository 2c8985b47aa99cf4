"""Uploads and downloads through the URLs that botocore presigns by default."""

import sys
import urllib.request

import botocore.session  # type: ignore[import-not-found,import-untyped,unused-ignore]


def main(endpoint_url: str, bucket: str) -> None:
    client = botocore.session.get_session().create_client("s3", endpoint_url=endpoint_url)
    target = {"Bucket": bucket, "Key": "links/a b+c%20&é=~(1).log"}

    upload_url = client.generate_presigned_url("put_object", {**target, "ContentType": "text/csv", "Metadata": {"step": "7"}})
    assert "AWSAccessKeyId=" in upload_url, upload_url
    urllib.request.urlopen(urllib.request.Request(upload_url, b"content", {"Content-Type": "text/csv"}, method="PUT"))

    disposition = 'attachment; filename="a b.log"'
    with urllib.request.urlopen(client.generate_presigned_url("get_object", {**target, "ResponseContentDisposition": disposition})) as response:
        assert response.read() == b"content"
        assert response.headers["Content-Disposition"] == disposition
        assert (response.headers["Content-Type"], response.headers["x-amz-meta-step"]) == ("text/csv", "7")

    with urllib.request.urlopen(client.generate_presigned_url("list_objects", {"Bucket": bucket, "Prefix": "links/"})) as response:
        assert b"<Size>7</Size>" in response.read()


if __name__ == "__main__":
    main(*sys.argv[1:])
