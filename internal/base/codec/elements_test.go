package codec

import (
	"bytes"
	"testing"
)

func count(v any) (n int) {
	switch v := v.(type) {
	case []any:
		for _, element := range v {
			n += 1 + count(element)
		}
	case map[any]any:
		for _, value := range v {
			n += count(value)
		}
	}
	return n
}

func TestElementsCountsArraysAndNotStrings(t *testing.T) {
	v := map[int]any{1: bytes.Repeat([]byte{0x98}, 300), 2: make([][]int, 1000), 3: [][]float64{{1.5, 1e300}}}
	if n := Elements(Marshal(v)); n != 1003 {
		t.Errorf("got %d", n)
	}
}

func FuzzElements(f *testing.F) {
	f.Add(Marshal([]any{"text", []int{1, 1000}}))
	f.Add([]byte{0x82, 0x5f, 0x41, 0x00, 0xff, 0x9f, 0x81, 0x00, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		var v any
		if n := Elements(data); Unmarshal(data, &v) == nil && n < count(v) {
			t.Fatalf("counted %d of %d", n, count(v))
		}
	})
}
