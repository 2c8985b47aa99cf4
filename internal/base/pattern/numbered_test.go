package pattern

import (
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
)

func TestCounterMatchesOnlyDigits(t *testing.T) {
	const noMatch = "no match"
	for _, test := range []struct{ pattern, name, expected string }{
		{"plt#", "s15/plt00010/", "00010"},
		{"plt#", "plt", noMatch},
		{"plt#", "plt00010.old.7/", noMatch},
		{"plt#", "plt1/Header", noMatch},
		{"plt#/", "plt1", noMatch},
		{"plt*", "plt1.old", ""},
		{"sedov_hdf5_chk_#", "sedov_hdf5_chk_0007", "0007"},
		{"*.out1.#.vtk", "Blast.block12.out1.00003.vtk", "00003"},
		{"rho/#.*", "rho/12.0.3", "12"},
		{"rho/#.*", "rho/.zarray", noMatch},
		{"*#*", "run7_step25.dat", "25"},
		{"data_00#.h5", "data_00120.h5", "120"},
		{"{plt,chk}#", "chk5", "5"},
		{"{plt#,final}", "final", ""},
		{"/scratch/run/step#/plot", "step4/plot", "4"},
		{`a\#[#]`, "a##", ""},
	} {
		parsed, err := ParseNumbered(test.pattern, "/scratch/run")
		require.NoError(t, err)
		name, isDirectory := strings.CutSuffix(test.name, "/")
		counter, isMatch := parsed.Match(name, isDirectory)
		if !isMatch {
			counter = noMatch
		}
		require.Equal(t, test.expected, counter, "%+v", test)
	}
}

func TestMalformedNumberedPatternIsAnInvalidArgument(t *testing.T) {
	for _, text := range []string{"", "plt[", "plt####", "block#.#", "../plt#"} {
		_, err := ParseNumbered(text)
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err), text)
	}
}
