package sigv4

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"strings"

	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

// Chain verifies the signatures of one request in order. Each covers the one before it.
type Chain struct {
	key               *signingKey
	timestamp         string
	previousSignature string
}

// VerifyChunk checks the signature of the next chunk, whose data has the SHA-256 dataHash.
func (c *Chain) VerifyChunk(signature string, dataHash []byte) error {
	return c.verifyNext("chunk", signature, algorithm+"-PAYLOAD", c.previousSignature, hashText(""), hex.EncodeToString(dataHash))
}

// VerifyTrailer checks the signature of the trailer, given as lines of the form "name:value\n".
func (c *Chain) VerifyTrailer(signature, trailer string) error {
	return c.verifyNext("trailer", signature, algorithm+"-TRAILER", c.previousSignature, hashText(trailer))
}

func (c *Chain) verifyNext(subject, signature, variant string, fields ...string) error {
	stringToSign := strings.Join(append([]string{variant, c.timestamp, c.key.scope}, fields...), "\n")
	if !hmac.Equal([]byte(signature), hex.AppendEncode(nil, computeHMAC(c.key.value, stringToSign))) {
		return s3error.SignatureDoesNotMatch.Errorf("the %s signature does not match; check the secret key", subject)
	}
	c.previousSignature = signature
	return nil
}

func computeHMAC(key []byte, text string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(text))
	return mac.Sum(nil)
}

func hashText(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:])
}
