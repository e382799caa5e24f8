package chain

import (
	"fmt"
	"testing"
)

// BenchmarkBatch measures what a payer's signature costs in batches of several sizes. Every key is new.
func BenchmarkBatch(b *testing.B) {
	payments := make([]Payment, 4096)
	for i := range payments {
		payments[i] = Purchase{Amount: 1}.Sign(Hash{}, 0, 0, NewKey([32]byte{byte(i), byte(i >> 8)}))
	}
	for _, size := range []int{1, 16, 64, 256, 512, 1024, 4096} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			var batch Batch
			for b.Loop() {
				for i := range size {
					payments[i].AddTo(&batch)
				}
				if !batch.Verify() {
					b.Fatal("a good batch failed")
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*size), "ns/signature")
		})
	}
}
