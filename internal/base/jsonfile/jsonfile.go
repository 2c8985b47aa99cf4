// Package jsonfile reads and writes the JSON files that people may edit.
package jsonfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/suvela/depotfs/internal/base/atomicfile"
	"github.com/suvela/depotfs/internal/base/smallfile"
)

// Read decodes a file into value. An unknown field is an error, so that a
// misspelled setting is not silently ignored.
func Read(path string, value any) error {
	data, err := smallfile.Read(path)
	if err != nil {
		return err
	}
	if err := decodeStrictly(data, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func decodeStrictly(data []byte, value any) error {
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
	return atomicfile.WritePrivate(path, append(data, '\n'))
}

// ReadVersioned is like [Read], but first checks the file's "version" field.
func ReadVersioned(path string, expectedVersion int, value any) error {
	if err := CheckVersion(path, "version", expectedVersion); err != nil {
		return err
	}
	return Read(path, value)
}

// CheckVersion fails unless a file's version field is one of supportedVersions. It reads only
// that field, so that a newer file is reported by its version and not by the first field that it added.
func CheckVersion(path, fieldName string, supportedVersions ...int) error {
	var fields map[string]json.RawMessage
	if err := Read(path, &fields); err != nil {
		return err
	}
	version := "missing"
	for name, value := range fields {
		if strings.EqualFold(name, fieldName) { // as in Read
			version = string(value)
		}
	}
	var expected []string
	for _, supported := range supportedVersions {
		expected = append(expected, strconv.Itoa(supported))
	}
	if slices.Contains(expected, version) {
		return nil
	}
	return fmt.Errorf("%s: %q is %s, expected %s", path, fieldName, version, strings.Join(expected, " or "))
}
