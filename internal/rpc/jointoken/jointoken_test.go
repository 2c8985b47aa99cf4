package jointoken

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func encodeSampleToken(t testing.TB) string {
	text, err := Token{
		Secret: make([]byte, secretSize), Authority: identitytest.NewAuthority(t).Certificate,
		Managers: []*pb.ManagerEndpoint{{Address: "127.0.0.1:7100", Site: "site-01"}},
	}.Encode()
	require.NoError(t, err)
	return text
}

func TestParseTokenIgnoresLineBreaks(t *testing.T) {
	text := encodeSampleToken(t)
	token, err := Parse(" " + text[:70] + "\r\n" + text[70:] + "\n")
	require.NoError(t, err)
	encoded, err := token.Encode()
	require.NoError(t, err)
	require.Equal(t, text, encoded)
}

func TestParseTokenRejectsEveryTruncation(t *testing.T) {
	text := encodeSampleToken(t)
	for length := range len(text) {
		_, err := Parse(text[:length])
		require.ErrorIs(t, err, errMalformed, "length %d", length)
	}
}

func FuzzParseToken(f *testing.F) {
	f.Add(encodeSampleToken(f))
	f.Fuzz(func(t *testing.T, text string) {
		if token, err := Parse(text); err == nil {
			require.Len(t, token.Secret, secretSize)
			_, err = token.Encode()
			require.NoError(t, err)
		}
	})
}
