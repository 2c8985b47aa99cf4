package exnode

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"log/slog"
)

// KeySize is the length in bytes of every key and ID.
const KeySize = 16

// The capabilities of an allocation form a hash chain. Each yields the weaker
// ones and cannot be recovered from them.
type (
	// ManageKey permits refreshing and freeing an allocation.
	ManageKey [KeySize]byte
	// WriteKey permits creating an allocation and storing its bytes, once.
	WriteKey [KeySize]byte
	// ReadKey permits loading, probing, verifying and copying an allocation.
	ReadKey [KeySize]byte
	// AllocationID names an allocation and permits nothing.
	AllocationID [KeySize]byte
)

// KeySeed is the random input from which an upload derives a ManageKey.
type KeySeed [KeySize]byte

// DepotID names a depot's data directory.
type DepotID [KeySize]byte

// DepotSecret is the preimage of a DepotID. A depot shows it to managers, so
// that no other depot can claim its ID and with it the replicas listed there.
type DepotSecret [KeySize]byte

// NewDepotSecret returns a random secret for a new data directory.
func NewDepotSecret() DepotSecret { return generateRandomKey() }

// DepotID returns the ID of the depot that holds the secret.
func (s DepotSecret) DepotID() DepotID { return hashToKey(s[:]) }

// NewManageKey returns a random key for a new allocation.
func NewManageKey() ManageKey { return generateRandomKey() }

// NewKeySeed returns a random seed for a new allocation.
func NewKeySeed() KeySeed { return generateRandomKey() }

// NewDepotID returns a random ID for a new depot.
func NewDepotID() DepotID { return generateRandomKey() }

// DeriveManageKey binds a seed to one extent of one upload. Uploads register
// seeds, not keys, so one allocation cannot be listed under two extents.
func (s KeySeed) DeriveManageKey(uploadGeneration uint64, path string, offset int64) ManageKey {
	input := append(make([]byte, 0, 256), s[:]...)
	input = binary.BigEndian.AppendUint64(input, uploadGeneration)
	input = binary.BigEndian.AppendUint64(input, uint64(offset))
	return hashToKey(append(input, path...))
}

// WriteKey returns the next key in the chain.
func (k ManageKey) WriteKey() WriteKey { return hashToKey(k[:]) }

// ReadKey returns the read key of the allocation.
func (k ManageKey) ReadKey() ReadKey { return k.WriteKey().ReadKey() }

// AllocationID returns the ID of the allocation.
func (k ManageKey) AllocationID() AllocationID { return k.ReadKey().AllocationID() }

// ReadKey returns the next key in the chain.
func (k WriteKey) ReadKey() ReadKey { return hashToKey(k[:]) }

// AllocationID returns the ID of the allocation.
func (k WriteKey) AllocationID() AllocationID { return k.ReadKey().AllocationID() }

// AllocationID returns the ID of the allocation.
func (k ReadKey) AllocationID() AllocationID { return hashToKey(k[:]) }

// Keys print and log as a placeholder. Use [FormatHex] where one must be written out.
const redacted = "[redacted]"

func (ManageKey) String() string { return redacted }
func (WriteKey) String() string  { return redacted }
func (ReadKey) String() string   { return redacted }

// LogValue keeps the key out of logs.
func (ManageKey) LogValue() slog.Value { return slog.StringValue(redacted) }

// LogValue keeps the key out of logs.
func (WriteKey) LogValue() slog.Value { return slog.StringValue(redacted) }

// LogValue keeps the key out of logs.
func (ReadKey) LogValue() slog.Value { return slog.StringValue(redacted) }

func (id AllocationID) String() string { return FormatHex(id) }
func (id DepotID) String() string      { return FormatHex(id) }

// MarshalText encodes the ID in hexadecimal.
func (id AllocationID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// MarshalText encodes the ID in hexadecimal.
func (id DepotID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText decodes a hexadecimal ID.
func (id *AllocationID) UnmarshalText(text []byte) error { return decodeHex(id[:], text) }

// UnmarshalText decodes a hexadecimal ID.
func (id *DepotID) UnmarshalText(text []byte) error { return decodeHex(id[:], text) }

// FormatHex returns a key or ID in hexadecimal.
func FormatHex[K ~[KeySize]byte](key K) string { return hex.EncodeToString(key[:]) }

// ParseHex decodes a key or ID from hexadecimal.
func ParseHex[K ~[KeySize]byte](text string) (K, error) {
	var key K
	err := decodeHex(key[:], []byte(text))
	return key, err
}

// ParseBytes converts exactly KeySize bytes to a key or ID.
func ParseBytes[K ~[KeySize]byte](data []byte) (K, error) {
	if len(data) != KeySize {
		return K{}, fmt.Errorf("key or ID has %d bytes, expected %d", len(data), KeySize)
	}
	return K(data), nil
}

func decodeHex(destination, text []byte) error {
	if expected := hex.EncodedLen(len(destination)); len(text) != expected {
		return fmt.Errorf("value has %d characters, expected %d hexadecimal digits", len(text), expected)
	}
	_, err := hex.Decode(destination, text)
	return err
}

func hashToKey(input []byte) [KeySize]byte {
	sum := sha256.Sum256(input)
	return [KeySize]byte(sum[:KeySize])
}

func generateRandomKey() (key [KeySize]byte) {
	rand.Read(key[:])
	return key
}
