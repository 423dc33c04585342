package catalog

import "testing"

// BenchmarkDecodeAYearOfWindows is most of what a collection costs the master for each tablet.
func BenchmarkDecodeAYearOfWindows(b *testing.B) {
	stored := new(rowWithWindows(60)).Encode()
	b.ReportAllocs()
	for b.Loop() {
		if _, err := Decode[Row](stored); err != nil {
			b.Fatal(err)
		}
	}
}
