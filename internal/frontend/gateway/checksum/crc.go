package checksum

import "encoding/binary"

// concatenateCRCs returns the CRC of two byte sequences in order, given the
// big-endian CRC of each: first * x^(8*secondSize) + second, modulo polynomial.
func concatenateCRCs(polynomial uint64, first, second []byte, secondSize int64) []byte {
	one := uint64(1) << (8*len(first) - 1) // bits are reversed, so the highest is the coefficient of x^0
	multiply := func(a, b uint64) (product uint64) {
		for term := one; term != 0; term >>= 1 {
			if a&term != 0 {
				product ^= b
			}
			b = b>>1 ^ (b&1)*polynomial
		}
		return product
	}
	shifted := decodeCRC(first)
	for power := one >> 8; secondSize > 0; power, secondSize = multiply(power, power), secondSize>>1 {
		if secondSize&1 != 0 {
			shifted = multiply(shifted, power)
		}
	}
	return binary.BigEndian.AppendUint64(nil, shifted^decodeCRC(second))[8-len(first):]
}

func decodeCRC(sum []byte) uint64 {
	return binary.BigEndian.Uint64(append(make([]byte, 8-len(sum), 8), sum...))
}
