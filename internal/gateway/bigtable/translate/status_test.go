package translate

import (
	"strings"
	"testing"
	"unicode/utf8"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/terntables/tern/internal/base/errs"
)

// B166. gRPC's C library, and so Python's client, drops trailers of over 8 KiB, and the code with them.
func TestALongRefusalFitsInTrailers(t *testing.T) {
	for _, filler := range []string{"a", "%", "漢", "\xff"} {
		long := "bad range " + strings.Repeat(filler, 20_000) + ": it ends before it starts"
		for code, err := range map[codes.Code]error{
			codes.InvalidArgument: errs.New(errs.Invalid, "%s", long),
			codes.Unavailable:     errs.New(errs.Busy, "%s", long),
			codes.Internal:        status.Error(codes.Internal, long),
		} {
			s := StatusOf(err)
			// A byte of the message can take three, and the whole status is sent again in base64.
			if size := 3*len(s.Message()) + proto.Size(s.Proto())*4/3; size > 6<<10 || s.Code() != code {
				t.Errorf("%v: got %v, in up to %d bytes", code, s.Code(), size)
			}
			if m := s.Message(); !strings.HasPrefix(m, "bad range") || !strings.HasSuffix(m, "before it starts") || !utf8.ValidString(m) {
				t.Errorf("%v: the message is %.100q", code, m)
			}
		}
	}
}
