package client_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
)

func TestLoadConfig(t *testing.T) {
	path := filepath.Join(t.TempDir(), "client.json")
	loadText := func(text string) (client.Config, error) {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		return client.LoadConfig(path)
	}

	config, err := loadText("\ufeff\r\n{\"Version\": 1,\r\n\r\n\"managers\": [{\"address\": \"127.0.0.1:1\"}], \"credentials_file\": \"user.pem\"}\r\n")
	require.NoError(t, err)
	require.Equal(t, filepath.Join(filepath.Dir(path), "user.pem"), config.CredentialsFile)

	for text, expected := range map[string]string{
		"":                              "invalid JSON on line 1",
		"{\n\"version\": 1,\n}":         "invalid JSON on line 3",
		`{"version": "1"}`:              `"version" is "1", expected 1`,
		`{"version": 2}`:                `"version" is 2, expected 1`,
		`{"version": 1, "manager": []}`: `unknown field "manager"`,
		`{"version": 1, "credentials_file": "a", "managers": [{"address": "host"}]}`: "missing port",
	} {
		_, err := loadText(text)
		require.ErrorContains(t, err, expected)
		require.ErrorContains(t, err, path)
	}
}

func TestEndlessConfigurationAndCredentialsAreRefused(t *testing.T) {
	_, err := client.LoadConfig("/dev/zero")
	require.ErrorContains(t, err, "/dev/zero is larger")
	_, err = client.New(client.Config{CredentialsFile: "/dev/zero"})
	require.ErrorContains(t, err, "/dev/zero is larger")
}
