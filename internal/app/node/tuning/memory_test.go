package tuning

import "testing"

func TestAServersSizesFollowItsMemory(t *testing.T) {
	var before int64
	for memory := int64(512 << 20); memory <= 1<<40; memory *= 2 {
		buffer, cache := ServerSizes(memory)
		if sum := buffer + cache; sum <= before || sum > memory/3 || buffer > cache {
			t.Errorf("of %d bytes, the buffer gets %d and the cache %d", memory, buffer, cache)
		}
		before = buffer + cache
	}
}
