# Every known bug since 0.1.0
