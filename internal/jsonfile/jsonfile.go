// Package jsonfile reads and writes the JSON files that people may edit.
package jsonfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/google/renameio/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Read decodes a file into value. An unknown field is an error, so that a
// misspelled setting is not silently ignored.
func Read(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := decode(data, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func decode(data []byte, value any) error {
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return err
	}
	if syntaxErr, ok := errors.AsType[*json.SyntaxError](json.Unmarshal(data, new(json.RawMessage))); ok {
		return fmt.Errorf("invalid JSON on line %d: %w", 1+bytes.Count(data[:syntaxErr.Offset], []byte("\n")), syntaxErr)
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode(value)
}

// Write replaces a file atomically with the encoding of value, readable only by its owner.
func Write(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(data, '\n'), 0o600)
}

// ReadVersioned is like [Read], but first checks the file's "version" field.
func ReadVersioned(path string, expectedVersion int, value any) error {
	var fields map[string]any
	if err := Read(path, &fields); err != nil {
		return err
	}
	if version := fields["version"]; version != float64(expectedVersion) {
		return fmt.Errorf(`%s: "version" is %v, expected %d`, path, version, expectedVersion)
	}
	return Read(path, value)
}
